"""Devices, precisions, kernels, threads and memory."""

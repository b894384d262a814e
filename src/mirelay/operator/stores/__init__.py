"""Copies versions to mirrors and archives."""

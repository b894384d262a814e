"""Mirelay: an open network in which contributors take turns training one shared model."""

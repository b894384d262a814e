"""Imports every module of Mirelay, including those that commands import only on demand."""

import importlib
import pkgutil

import mirelay

for module in pkgutil.walk_packages(mirelay.__path__, "mirelay."):
    if not module.name.endswith(".__main__"):
        importlib.import_module(module.name)

import gc
import sys
from types import ModuleType
from unittest.mock import Mock

import pytest

from mirelay.tasks.compute.imports import freeze_imports


def test_only_a_new_module_freezes_objects_and_collection_always_resumes(monkeypatch):
    monkeypatch.setattr(gc, "freeze", freeze := Mock())
    with pytest.raises(ImportError), freeze_imports():
        raise ImportError
    assert (gc.isenabled(), freeze.call_count) == (True, 0)
    with freeze_imports():
        assert not gc.isenabled()
        monkeypatch.setitem(sys.modules, "new_module", ModuleType("new_module"))
    assert (gc.isenabled(), freeze.call_count) == (True, 1)

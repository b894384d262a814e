import pytest

from tests.validator.random_chain import RandomChain


@pytest.fixture
def chain(tmp_path):
    return RandomChain(tmp_path)

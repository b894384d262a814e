import pytest

from tests.validation.offline_chain import get_chain


@pytest.fixture
def chain():
    return get_chain("classifier")


@pytest.fixture(params=["classifier", "autoencoder"])
def any_chain(request):
    return get_chain(request.param)

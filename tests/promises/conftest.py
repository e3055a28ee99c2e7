import pytest
from builder import Builder


@pytest.fixture
def builder():
    return Builder()

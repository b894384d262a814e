import msgspec

from mirelay.contributor.review.session import Query, ReviewSession
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification
from tests.dashboard.conftest import page as page

OPTIONS = {"preset": "micro", "class_names": ["cat", "dog"]}


def create_specification(name="photo-classes", options=OPTIONS):
    return TaskSpecification(
        name=name,
        calibration_json="",
        secret_data_hash="0" * 64,
        options_json=msgspec.json.encode(options).decode(),
    )


async def start_session(tmp_path, task=None, name="data"):
    (state := StateDirectory(tmp_path / "state")).path.mkdir(exist_ok=True)
    session = ReviewSession(state, task or create_specification(), tmp_path / name)
    await session.load_items()
    return session


def list_keys(session, view="used"):
    return {item["name"]: item["key"] for item in session.create_page(Query(view))["items"]}

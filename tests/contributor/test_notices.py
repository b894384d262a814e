from mirelay.cli.indexing import index_with_progress
from mirelay.cli.sessions import Session
from mirelay.contributor.requirements import Limits
from tests.tasks.photo_files import write_photos


async def test_privacy_notice_precedes_the_first_ticket(network, capsys):
    state = await network.create_account()
    with state.lock_device() as device:
        await Session(device, state.path, None, Limits()).verify_contribution(None)
    text = " ".join(capsys.readouterr().err.split())
    assert "reveals your mix of classes" in text and "whether you trained on it" in text
    assert (await network.get_account(state)).ticket is None


def test_index_summary_counts_the_distinct_photos_of_each_class(tmp_path, capsys):
    write_photos(tmp_path / "cat", [1, 2, 3])
    write_photos(tmp_path / "cat" / "copies", [1])
    write_photos(tmp_path / "fox", [4])
    index_with_progress("photo-classes", {"class_names": ["cat", "dog", "fox"]}, tmp_path)
    assert "By class: cat 3, dog 0, fox 1.\n" in capsys.readouterr().err

"""`mirelay review`: its decisions, its server and its page."""

import asyncio
import shutil

import aiohttp
import pytest
from PIL import Image
from playwright.async_api import expect

from mirelay.contributor.decision_contents import read_photo_id
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.review.server import serve_review
from mirelay.contributor.review.session import Decision
from mirelay.contributor.review.suggestions import ClassSuggester
from mirelay.contributor.selections import load_selection, lock_review, save_selection
from mirelay.contributor.state import StateDirectory, StateError
from mirelay.tasks.data.selection import DataSelection
from mirelay.tasks.photos.cache import ThumbnailCache, get_cache_path
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.runner import ModelRunner
from tests.contributor.network import run_in_background
from tests.contributor.scripted import wait_for_condition
from tests.dashboard.conftest import page as page
from tests.support.contributor.review import OPTIONS, create_specification, list_keys, start_session
from tests.support.tasks.chat import import_chat
from tests.support.tasks.speech import import_speech
from tests.tasks.photo_files import create_image, write_photos
from tests.tasks.sequence_models import create_conversation, write_records

MARKUP = "<img src=x onerror=alert(1)>.jpg"


def load_labels(tmp_path):
    """Return the labels that a turn would train on."""
    with load_selection(StateDirectory(tmp_path / "state"), tmp_path / "data").activate():
        dataset = load_task("photo-classes", OPTIONS).load_contributed_dataset(tmp_path / "data")
    return sorted(dataset.labels.tolist())


async def test_excluded_photo_stays_excluded_under_other_paths(tmp_path):
    directory = write_photos(tmp_path / "data/cat", [1, 2])
    session = await start_session(tmp_path)
    shutil.copy(directory / "1.jpg", directory / "copy.jpg")
    with Image.open(directory / "1.jpg") as image:
        image.save(directory / "encoded.jpg", quality=90)
    await session.load_items()
    keys = list_keys(session)
    session.apply_decision(Decision(excluded_keys=set(keys.values()) - {keys["cat/2.jpg"]}))
    (directory / "1.jpg").rename(directory / "renamed.jpg")
    save_selection(StateDirectory(tmp_path / "state"), tmp_path / "data", DataSelection())
    assert load_labels(tmp_path) == [0]
    cache = ThumbnailCache(get_cache_path(directory.parent, 32, ["cat", "dog"]), directory.parent)
    assert cache._connection.execute("SELECT count(*) FROM thumbnails").fetchone() == (1,)
    shutil.copytree(tmp_path / "data", tmp_path / "moved")
    assert list(list_keys(await start_session(tmp_path, name="moved"))) == ["cat/2.jpg"]

    session.apply_decision(Decision(restored_keys=set(list_keys(session, "excluded").values())))
    assert load_labels(tmp_path) == [0, 0]


async def test_only_confirmed_labels_of_unchanged_photos_are_used(tmp_path):
    directory = write_photos(tmp_path / "data/camera", range(3))
    write_photos(directory / "Screenshots", [9])
    session = await start_session(tmp_path)
    selection = DataSelection(confirmed_directories=frozenset())
    save_selection(StateDirectory(tmp_path / "state"), tmp_path / "data", selection)
    first, second, third = list_keys(session, "unlabelled").values()
    session.suggestions[b"camera/2.jpg"] = "cat", 1.0
    with pytest.raises(KeyError):
        session.apply_decision(Decision(labels={third: "cat", first: "bird"}))
    session.apply_decision(Decision(labels={first: "cat", second: "dog"}))
    assert load_labels(tmp_path) == [0, 1]
    create_image(7, (64, 64)).save(directory / "0.jpg")
    assert load_labels(tmp_path) == [1]


@pytest.mark.slow
async def test_excluded_conversation_stays_excluded_on_another_line(tmp_path):
    task = create_specification("chat", import_chat(tmp_path)[0].task._options)
    records = [create_conversation("Hi", reply) for reply in ("Public", "Private")]
    write_records(tmp_path / "a.jsonl", *records)
    session = await start_session(tmp_path, task, "a.jsonl")
    session.apply_decision(Decision(excluded_keys={list_keys(session)["a.jsonl:2"]}))
    write_records(tmp_path / "a.jsonl", *records[::-1])
    await session.load_items()
    (item,) = session.items.values()
    assert (item.path, item.text) == (b"a.jsonl:2", "[user]Hi\n[assistant]Public")


async def test_server_requires_its_token_and_host(tmp_path):
    task = create_specification("speech", import_speech(tmp_path, language="de")[0].task._options)
    session = await start_session(tmp_path, task, "training")
    async with serve_review(session) as url, aiohttp.ClientSession() as client:
        assert url.startswith("http://127.0.0.1:")
        path = f"media/{list_keys(session)['a.wav']}"
        async with client.get(url + path) as response:
            assert await response.read() == (tmp_path / "training/a.wav").read_bytes()
            assert response.headers["Cache-Control"] == "no-store"
        for request, expected_status in [
            (client.get(f"{url[:-2]}/{path}"), 403),
            (client.get(url + path, headers={"Host": "example.com"}), 403),
            (client.get(url + "server.py"), 409),
            (client.get(f"{url}media/{b'a.txt'.hex()}"), 409),
            (client.post(url + "decisions", data="["), 400),
        ]:
            async with request as response:
                assert response.status == expected_status


def test_second_review_of_a_directory_is_refused(tmp_path):
    state = StateDirectory(tmp_path)
    with lock_review(state, tmp_path), pytest.raises(StateError), lock_review(state, tmp_path):
        pass


async def test_page_labels_and_excludes_by_keyboard(tmp_path, page):
    directory = write_photos(tmp_path / "data/camera", range(4))
    (directory / "0.jpg").rename(directory / MARKUP)
    write_photos(tmp_path / "data/family", [5])
    session, urls = await start_session(tmp_path), []
    weights = ModelRunner(load_task("photo-classes", OPTIONS)).create_initial_weights(0)
    weights.get_tensors()["head.bias"][1] = 100
    suggester = ClassSuggester(create_specification(), weights, tmp_path / "data")
    async with run_in_background(suggester.suggest_classes(session)):
        await wait_for_condition(lambda: len(session.suggestions) == 5)

    async def press_keys(*keys, expected_tab):
        for key in keys:
            await page.keyboard.press(key)
        await expect(page.get_by_role("button", name=expected_tab)).to_be_visible()

    page.on("dialog", lambda dialog: dialog.accept())
    page.on("request", lambda request: urls.append(request.url))
    async with serve_review(session) as url:
        await page.goto(url)
        await expect(page.locator(".item strong")).to_have_text(["dog?"] * 5)
        await expect(page.get_by_text(f"camera/{MARKUP}")).to_be_visible()
        await page.get_by_label("Album").select_option(label="family (1)")
        await page.get_by_role("button", name="Exclude this album").click()
        await expect(page.locator(".item")).to_have_count(4)
        await press_keys("ArrowRight", " ", "x", expected_tab="Excluded 2")
        await press_keys(" ", "l", "c", "Enter", expected_tab="Used 1")
        await press_keys("a", "c", expected_tab="Used 3")
        assert await page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    await expect(page.get_by_role("alert")).to_contain_text("has stopped")
    assert all(item.startswith(url) for item in urls)
    assert load_labels(tmp_path) == [0, 1, 1]


async def test_page_saves_or_refuses_each_key_pressed_during_a_save(tmp_path, page):
    write_photos(tmp_path / "data/camera", range(7))
    session, is_released = await start_session(tmp_path), asyncio.Event()

    async def delay_request(route):
        await is_released.wait()
        await route.continue_()

    await page.route("**/decisions", delay_request)
    async with serve_review(session) as url:
        await page.goto(url)
        await expect(page.locator(".item")).to_have_count(7)
        (tmp_path / "data/camera/4.jpg").unlink()
        exclude, label = (" ", "x"), (" ", "l", "d", "Enter")
        for key in ("ArrowRight", *exclude, *label, *exclude, *label, *label, *exclude, " "):
            await page.keyboard.press(key)
        await expect(page.get_by_role("status")).to_contain_text("Saving")
        is_released.set()
        await expect(page.get_by_role("button", name="Excluded 3")).to_be_visible()
        await expect(page.get_by_role("alert")).to_contain_text("Not saved for camera/4.jpg")
        await expect(page.get_by_label("camera/6.jpg")).to_be_checked()
    assert sorted(list_keys(session, "excluded")) == [f"camera/{seed}.jpg" for seed in (0, 2, 5)]
    assert load_labels(tmp_path) == [1, 1]


async def test_new_files_appear_without_a_decision(tmp_path):
    write_photos(tmp_path / "data/cat", [0])
    session = await start_session(tmp_path)
    async with run_in_background(session.reload_after_decisions()):
        write_photos(tmp_path / "data/camera", [1])
        await wait_for_condition(lambda: list_keys(session, "unlabelled"))


async def test_excluded_conversation_has_its_current_line(tmp_path):
    task = create_specification("chat", import_chat(tmp_path)[0].task._options)
    records = [create_conversation("Hi", reply) for reply in ("Public", "Private")]
    write_records(tmp_path / "a.jsonl", *records)
    session = await start_session(tmp_path, task, "a.jsonl")
    session.apply_decision(Decision(excluded_keys={list_keys(session)["a.jsonl:2"]}))
    write_records(tmp_path / "a.jsonl", *records[::-1])
    await session.load_items()
    assert list(list_keys(session, "excluded")) == ["a.jsonl:1"]


@pytest.mark.slow
async def test_page_marks_a_photo_once_a_turn_has_used_it(tmp_path, page):
    path = write_photos(tmp_path / "data/cat", [1, 2]) / "2.jpg"
    session = await start_session(tmp_path)
    async with serve_review(session) as url, run_in_background(session.reload_after_decisions()):
        await page.goto(url)
        await expect(page.locator(".item")).to_have_count(2)
        UsedExamples(StateDirectory(tmp_path / "state")).add_ids(read_photo_id(path))
        marked = page.locator(".item", has_text="A turn has used this")
        await expect(marked).to_contain_text("cat/2.jpg", timeout=60_000)


async def test_label_can_be_removed(tmp_path):
    write_photos(tmp_path / "data/Camera", [1])
    session = await start_session(tmp_path)
    (key,) = list_keys(session, "unlabelled").values()
    for name in ("dog", ""):
        session.apply_decision(Decision(labels={key: name}))
    await session.load_items()
    assert list(list_keys(session, "unlabelled")) == ["Camera/1.jpg"]


async def test_page_removes_only_a_label_from_a_decision(tmp_path, page):
    """F1843"""
    write_photos(tmp_path / "data/Camera", [1])
    write_photos(tmp_path / "data/cat", [2])
    session = await start_session(tmp_path)
    session.apply_decision(
        Decision(labels=dict.fromkeys(list_keys(session, "unlabelled").values(), "dog"))
    )
    await session.load_items()
    async with serve_review(session) as url:
        await page.goto(url)
        for name in ("Camera/1.jpg", "cat/2.jpg"):
            await page.locator(".item", has_text=name).locator("input").check()
            await page.locator("#remove-label").click()
            await expect(page.locator("[data-view=unlabelled]")).to_have_text("Unlabelled 1")
        await expect(page.locator("#refusals")).to_contain_text("cat/2.jpg has only its directory")
    (tmp_path / "data/Camera/1.jpg").rename(tmp_path / "data/Camera/moved.jpg")
    await session.load_items()
    assert list(list_keys(session, "unlabelled")) == ["Camera/moved.jpg"]

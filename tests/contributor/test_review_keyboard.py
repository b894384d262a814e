"""In a browser: each decision of `mirelay review` applies to the photo that was shown."""

import asyncio
import os
from contextlib import asynccontextmanager

from playwright.async_api import expect

from mirelay.contributor.review import session as session_module
from mirelay.contributor.review.server import serve_review
from mirelay.contributor.review.session import Decision, Query
from tests.dashboard.conftest import page as page
from tests.support.contributor.review import list_keys, start_session
from tests.tasks.photo_files import create_image, write_photos

LABEL_CAT, LABEL_DOG = (" ", "l", "c", "Enter"), (" ", "l", "d", "Enter")


@asynccontextmanager
async def open_page(page, tmp_path, photo_count, album="camera"):
    write_photos(tmp_path / "data" / album, range(photo_count))
    session = await start_session(tmp_path)
    async with serve_review(session) as url:
        await page.goto(url)
        await expect(page.locator(".item").first).to_be_visible()
        yield session


async def press_keys(page, *keys):
    for key in keys:
        await page.keyboard.press(key)


async def wait_until_saved(page):
    await expect(page.get_by_role("status")).not_to_contain_text("Saving")


async def list_card_names(page):
    return await page.locator(".item input + strong + small").all_inner_texts()


def get_labels(session):
    return {item["name"]: item["label"] for item in session.create_page(Query())["items"]}


def label_photo(session, name, label):
    """As another tab does."""
    key = (list_keys(session) | list_keys(session, "unlabelled"))[name]
    session.apply_decision(Decision(labels={key: label}))


async def test_decision_of_another_tab_shifts_no_label(tmp_path, page):
    async with open_page(page, tmp_path, 6) as session:
        await press_keys(page, "ArrowRight")
        label_photo(session, "camera/1.jpg", "cat")
        for keys in (LABEL_CAT, LABEL_DOG, LABEL_CAT, (" ", "x"), LABEL_DOG):
            await press_keys(page, *keys)
            await wait_until_saved(page)
        assert await list_card_names(page) == ["camera/5.jpg"]
        assert get_labels(session) == {
            "camera/0.jpg": "cat",
            "camera/1.jpg": "cat",
            "camera/2.jpg": "cat",
            "camera/4.jpg": "dog",
        }
        assert list(list_keys(session, "excluded")) == ["camera/3.jpg"]
        await expect(page.locator("#refusals li")).to_have_text(
            ["Not saved for camera/1.jpg: camera/1.jpg now has the label cat."]
        )


async def test_keys_typed_ahead_survive_arriving_suggestions(tmp_path, page, monkeypatch):
    monkeypatch.setattr(session_module, "PAGE_SIZE", 8)
    async with open_page(page, tmp_path, 30) as session:
        names, paths = await list_card_names(page), [item.path for item in session.items.values()]

        async def reorder_list(route):
            session.suggestions |= {paths.pop(): ("dog", 0.5) for _ in range(3)}
            await asyncio.sleep(0.02 * (len(paths) % 2))
            await route.continue_()

        await page.route("**/decisions", reorder_list)
        await press_keys(page, "ArrowRight")
        for index in range(len(names) + 1):  # The last keys find no card.
            await press_keys(page, *(LABEL_CAT, LABEL_DOG)[index % 2])
            if index % 3 == 2:
                await wait_until_saved(page)
        await wait_until_saved(page)
        assert get_labels(session) == dict(zip(names, ["cat", "dog"] * 4, strict=True))


async def test_cards_change_only_on_request(tmp_path, page):
    async with open_page(page, tmp_path, 3) as session:
        session.suggestions[b"camera/2.jpg"] = "dog", 0.9
        await expect(page.get_by_role("status")).to_contain_text("The list has changed")
        await press_keys(page, "a", "c")
        await expect(page.get_by_role("alert")).to_contain_text("stay unlabelled: 3")
        assert (await list_card_names(page))[0] == "camera/0.jpg"
        await press_keys(page, "u")
        await expect(page.locator(".item strong")).to_have_text(["dog?", "", ""])
        await expect(page.get_by_role("status")).not_to_contain_text("The list has changed")
        assert get_labels(session) == {}


async def test_next_page_skips_no_photo_after_decisions(tmp_path, page, monkeypatch):
    monkeypatch.setattr(session_module, "PAGE_SIZE", 3)
    async with open_page(page, tmp_path, 9):
        await press_keys(page, "ArrowRight", *LABEL_CAT, *LABEL_DOG, "n")
        await expect(page.locator(".item")).to_contain_text(["3.jpg", "4.jpg", "5.jpg"])


async def test_class_input_labels_the_focused_card_and_escape_leaves_it(tmp_path, page):
    async with open_page(page, tmp_path, 3) as session:
        await press_keys(page, "ArrowRight", "l", "d", "Enter", "l", "Escape", "x")
        await wait_until_saved(page)
        assert get_labels(session) == {"camera/0.jpg": "dog"}
        assert list(list_keys(session, "excluded")) == ["camera/1.jpg"]
        await press_keys(page, "x")
        await expect(page.get_by_role("alert")).to_contain_text("Nothing is selected")


async def test_stale_tab_overwrites_no_label(tmp_path, page):
    async with open_page(page, tmp_path, 2, "cat") as session:
        label_photo(session, "cat/0.jpg", "dog")
        await press_keys(page, "ArrowRight", *LABEL_CAT, "ArrowRight", *LABEL_DOG, *LABEL_CAT)
        await wait_until_saved(page)
        assert get_labels(session) == {"cat/0.jpg": "dog", "cat/1.jpg": "cat"}
        await expect(page.locator(".item strong")).to_have_text(["Not saved", "cat"])


async def test_replaced_file_gets_no_decision_of_its_predecessor(tmp_path, page):
    async with open_page(page, tmp_path, 2) as session:
        for index in range(2):
            create_image(7 + index, (64, 64)).save(tmp_path / f"data/camera/{index}.jpg")
        await session.load_items()
        await press_keys(page, "ArrowRight", *LABEL_CAT, " ", "x")
        await expect(page.locator("#refusals li")).to_contain_text(["has changed since"] * 2)
        assert len(list_keys(session, "unlabelled")) == 2


async def test_file_of_the_same_size_that_is_not_listed_yet_gets_no_label(tmp_path, page):
    async with open_page(page, tmp_path, 1) as session:
        content = (path := tmp_path / "data/camera/0.jpg").read_bytes()
        path.write_bytes(content[:-40] + bytes(38) + content[-2:])
        os.utime(path, (1, 1))
        await press_keys(page, "ArrowRight", *LABEL_CAT)
        await expect(page.locator("#refusals")).to_contain_text("has changed")
        assert get_labels(session) == {}


async def test_album_exclusion_affects_the_confirmed_count(tmp_path, page):
    async def answer_dialog(is_accepted, before_answer=None):
        async with page.expect_event("dialog") as event:
            click = asyncio.create_task(page.locator("#exclude-album").click())
        dialog = await event.value
        if before_answer:
            await before_answer()
        await (dialog.accept() if is_accepted else dialog.dismiss())
        await click
        return dialog.message

    async def add_photo():
        write_photos(tmp_path / "data/camera", [9])
        await session.load_items()

    async with open_page(page, tmp_path, 3) as session:
        await press_keys(page, "ArrowRight", *LABEL_CAT)
        await wait_until_saved(page)
        await page.get_by_label("Album").select_option(label="camera (2)")
        await expect(page.locator("#exclude-album")).to_contain_text("3 in all views")
        assert "all 3 items of camera" in await answer_dialog(False)
        await answer_dialog(True, add_photo)
        await expect(page.locator("#refusals")).to_contain_text("4 items, not 3")
        assert len(session.items) == 4
        await page.get_by_label("Album").select_option(label="camera (3)")
        assert "all 4 items" in await answer_dialog(True)
        await expect(page.get_by_role("button", name="Excluded 1")).to_be_visible()
        assert not session.items

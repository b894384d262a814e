"""Compares the selection with a model of the user's intent, over seeded sequences of actions."""

import contextlib
import random
import shutil

import click
import pytest

from mirelay.contributor.review.session import Decision
from tests.contributor.selection_workspace import pack_ids, try_upload
from tests.contributor.selection_workspace import workspace as workspace
from tests.tasks.photo_files import create_image

ALBUMS = ("cat/a", "cat/b", "cat/c", "cat/d", "cat/e", "Camera")
ACTION_COUNT = 60


def get_album(path):
    return path.rpartition("/")[0]


class Model:
    """It knows each photo by its seed, and shares no logic with the product."""

    def __init__(self, workspace, seed):
        self.workspace, self.random = workspace, random.Random(seed)
        self.seeds = {}  # By path.
        self.labelled_seeds = set()
        self.pattern_seeds, self.review_seeds = {}, {}  # By excluded album or path.
        self.confirmed_albums, self.declined_albums = None, set()
        self.worker = self.turn = None
        self.name_count = 0
        self.upload_counts = {False: 0, True: 0}

    def list_candidates(self, pattern_albums):
        """Return the paths that only a missing confirmation or an excluded copy can skip."""
        excluded = {*pattern_albums, *self.review_seeds}
        return [
            path
            for path, seed in self.seeds.items()
            if excluded.isdisjoint([path, get_album(path)])
            and (path.startswith("cat/") or seed in self.labelled_seeds)
        ]

    def list_allowed_seeds(self):
        for exclusions in (self.pattern_seeds, self.review_seeds):
            for name, seeds in exclusions.items():
                seeds |= {s for path, s in self.seeds.items() if name in (path, get_album(path))}
        confirmed = ALBUMS if self.confirmed_albums is None else self.confirmed_albums
        return {
            self.seeds[path]
            for path in self.list_candidates(self.pattern_seeds)
            if get_album(path) not in self.declined_albums
            and (get_album(path) in confirmed or self.seeds[path] in self.labelled_seeds)
        }.difference(*self.pattern_seeds.values(), *self.review_seeds.values())

    def create_path(self, seed, albums=ALBUMS):
        self.name_count += 1
        self.seeds[path := f"{self.random.choice(albums)}/{self.name_count}.jpg"] = seed
        (self.workspace.root / path).parent.mkdir(parents=True, exist_ok=True)
        return self.workspace.root / path

    def choose_path(self):
        return self.random.choice(sorted(self.seeds))

    async def add_photos(self):
        for _ in range(3):
            create_image(self.name_count).save(self.create_path(self.name_count))

    async def copy_photo(self):
        shutil.copy(
            self.workspace.root / (path := self.choose_path()), self.create_path(self.seeds[path])
        )

    async def move_photo(self):
        (self.workspace.root / (path := self.choose_path())).rename(
            self.create_path(self.seeds.pop(path))
        )

    async def move_labelled_photo(self):
        """A random path rarely has a label. In `Camera`, only that label allows it."""
        if paths := [path for path, seed in self.seeds.items() if seed in self.labelled_seeds]:
            path = self.random.choice(paths)
            (self.workspace.root / path).rename(self.create_path(self.seeds.pop(path), ["Camera"]))

    async def delete_photo(self):
        del self.seeds[path := self.choose_path()]
        (self.workspace.root / path).unlink()

    async def tag_photo(self):
        content = (path := self.workspace.root / self.choose_path()).read_bytes()
        path.write_bytes(content[:2] + b"\xff\xfe\x00\x05tag" + content[2:])

    async def rename_data(self):
        self.name_count += 1
        root = self.workspace.root
        self.workspace.root, self.worker = (
            root.rename(root.with_name(f"data{self.name_count}")),
            None,
        )

    async def restart_process(self):
        self.worker = None

    async def run_command(self):
        answer = self.random.choice([True, True, False, "interrupt", None])
        is_reset = self.random.random() < 0.3
        albums = [get_album(self.choose_path())] * (not is_reset and self.random.random() < 0.3)
        with contextlib.suppress(click.Abort, click.ClickException):
            self.workspace.run_command(answer=answer, is_reset=is_reset, exclude=albums)
        for album in albums:
            self.pattern_seeds.setdefault(album, set())
        state = (
            ({}, None, set())
            if is_reset
            else (self.pattern_seeds, self.confirmed_albums, self.declined_albums)
        )
        patterns, confirmed, declined = state
        if answer is not None:
            confirmed = confirmed or set()
            new_albums = set(map(get_album, self.list_candidates(patterns))) - confirmed
            if new_albums and answer == "interrupt":
                return
            confirmed = confirmed | new_albums if answer else confirmed
            declined = (declined | new_albums) - confirmed
        self.pattern_seeds, self.confirmed_albums, self.declined_albums = (
            patterns,
            confirmed,
            declined,
        )

    async def review_photos(self):
        session = await self.workspace.open_review()
        kind = self.random.choice(["photo", "album", "label", "label", "restore"])
        if kind == "restore" and self.review_seeds:
            del self.review_seeds[name := self.random.choice(sorted(self.review_seeds))]
            names = [
                name,
                *(
                    [get_album(name)]
                    if self.review_seeds.pop(get_album(name), None) is not None
                    else []
                ),
            ]
            await session.store_decision(
                Decision(restored_keys={item.encode().hex() for item in names})
            )
        elif kind != "restore" and session.items:
            path = session.items[key := self.random.choice(sorted(session.items))].path.decode()
            if kind == "label":
                self.labelled_seeds.add(self.seeds[path])
                await session.store_decision(Decision(labels={key: "cat"}))
            elif kind == "photo":
                self.review_seeds[path] = set()
                await session.store_decision(Decision(excluded_keys={key}))
            else:
                self.review_seeds[get_album(path)] = set()
                await self.workspace.exclude_album(get_album(path).encode(), session)

    async def advance_turn(self):
        allowed_seeds = self.list_allowed_seeds()
        if self.turn is not None:
            (seeds, ids), self.turn = self.turn, None
            is_sent = await try_upload(self.worker or self.workspace.create_worker(), ids)
            assert is_sent == (seeds <= allowed_seeds)
            self.upload_counts[is_sent] += 1
        elif allowed_seeds:
            self.worker = await self.workspace.start_turn(self.worker)
            paths = {seed: self.workspace.root / path for path, seed in self.seeds.items()}
            expected_ids = {pack_ids(paths[seed]) for seed in allowed_seeds}
            assert {
                item.tobytes() for item in self.worker.trainer.dataset.get_example_ids()
            } == expected_ids
            self.turn = allowed_seeds, b"".join(expected_ids)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
async def test_uploads_have_exactly_the_allowed_examples(workspace, seed):
    model = Model(workspace, seed)
    for _ in range(4):
        await model.add_photos()
    actions = [model.add_photos, model.copy_photo, model.move_photo, model.delete_photo]
    actions += [
        model.tag_photo,
        model.rename_data,
        model.restart_process,
        model.move_labelled_photo,
    ]
    actions += 3 * [model.run_command, model.review_photos] + 4 * [model.advance_turn]
    for _ in range(ACTION_COUNT):
        action = model.random.choice(actions)
        await action()
        actual_seeds = {model.seeds[path] for path in workspace.list_labels()}
        assert actual_seeds == model.list_allowed_seeds(), action.__name__
    assert sum(model.upload_counts.values())

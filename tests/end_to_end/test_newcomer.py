"""From an installed wheel and a link, `join`, `review` and `service install` lead to a turn."""

import asyncio
import re
import shlex
import site
import subprocess
import sys
import venv
from contextlib import asynccontextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace
from PIL import Image
from playwright.async_api import expect

from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.state import StateDirectory
from tests.contributor.network import run_network
from tests.dashboard.conftest import page as page
from tests.dashboard.pages import VIEWPORT
from tests.support.contributor.service import Service
from tests.support.contributor.service import systemctl_path as systemctl_path
from tests.support.end_to_end.join_link import run_json
from tests.support.gates import script_gate
from tests.tasks.photo_files import create_image

CLASS_NAMES = ["blue", "red"]
PHOTOS_PER_CLASS = 56


@pytest.fixture
def program_path(tmp_path, monkeypatch):
    """Build and install the wheel offline, in an environment that shares only the dependencies."""
    monkeypatch.delenv("PYTHONPATH", raising=False)
    venv.create(directory := tmp_path / "environment", symlinks=True)
    pip, options = (sys.executable, "-m", "pip"), ("--quiet", "--no-deps", "--no-index")
    build_options = "--no-build-isolation", "--wheel-dir", tmp_path, Path(__file__).parents[2]
    subprocess.run([*pip, "wheel", *options, *build_options], check=True)
    command = *pip, "--python", directory / "bin/python", "install", *options
    subprocess.run([*command, *tmp_path.glob("*.whl")], check=True)
    [packages_directory] = directory.glob("lib/*/site-packages")
    (packages_directory / "dependencies.pth").write_text(
        "\n".join([*site.getsitepackages(), *sys.path])
    )
    return directory / "bin/mirelay"


def write_photos(directory, first_seed, count_per_class, prefix=""):
    for index in range(2 * count_per_class):
        name, image = CLASS_NAMES[index % 2], create_image(first_seed + index)
        (album := directory / f"{prefix}{name}").mkdir(parents=True, exist_ok=True)
        Image.blend(image, Image.new("RGB", image.size, name), 0.3).save(album / f"IMG_{index}.jpg")
    return directory


@asynccontextmanager
async def start_process(*arguments):
    process = await asyncio.create_subprocess_exec(*arguments, stdout=subprocess.PIPE)
    try:
        yield process
    finally:
        if process.returncode is None:
            process.terminate()
        await process.communicate()


async def run_process(*arguments):
    async with start_process(*arguments) as process:
        output, _ = await process.communicate()
    assert process.returncode == 0, output
    return output.decode()


async def save_screenshots(page, path):
    for viewport in ({"width": 1280, "height": 800}, VIEWPORT):
        await page.set_viewport_size(viewport)
        await page.screenshot(path=f"{path}-{viewport['width']}.png")
        assert await page.evaluate("document.body.scrollWidth") <= viewport["width"]


async def label_albums(page):
    for index, name in enumerate(CLASS_NAMES, 1):
        await page.get_by_label("Album").select_option(label=f"trip-{name} ({PHOTOS_PER_CLASS})")
        await expect(page.locator(".item")).to_contain_text([f"trip-{name}"] * PHOTOS_PER_CLASS)
        await expect(page.locator(".item")).to_have_count(PHOTOS_PER_CLASS)
        await page.locator("#select-all").click()
        await page.locator("#class-name").fill(name)
        await page.locator("#apply-label").click()
        await expect(page.locator("[data-view=used]")).to_contain_text(
            str(index * PHOTOS_PER_CLASS)
        )


@pytest.fixture(params=["default_optimizer", "real_verdicts"])
def recipe(request, monkeypatch):
    """At the default rate, version 0 solves this task, and a reward is left to chance (F71)."""
    if request.param == "real_verdicts":
        return {"batch_size": 16, "optimizer": "adamw", "learning_rate": 2e-5}
    script_gate(monkeypatch)
    monkeypatch.setattr("mirelay.validation.scoring.convert_to_level", lambda _: 6)
    return {"batch_size": 16}


@pytest.mark.slow
async def test_three_commands_lead_to_a_paid_turn(
    tmp_path, program_path, page, systemctl_path, recipe
):
    def adapt_specification(specification):
        return replace(
            specification,
            task="photo-classes",
            task_options={"preset": "micro", "class_names": CLASS_NAMES},
            recipe=recipe,
            step_count=7,
            training_data=write_photos(tmp_path / "training", 0, 256),
            secret_data=write_photos(tmp_path / "secret", 1000, 512),
        )

    state = StateDirectory(tmp_path / "state")
    options = "--directory", state.path
    data_path = write_photos(tmp_path / "Pictures", 5000, PHOTOS_PER_CLASS, "trip-")
    async with run_network(
        tmp_path, adapt_specification=adapt_specification, lease_ms=30_000
    ) as network:
        offer = await run_json(
            "network", "link", "--sponsor", 1, "--directory", tmp_path / "network"
        )
        await run_process(program_path, "join", offer["link"], *options)
        command = program_path, "review", data_path, "--no-browser", *options
        async with start_process(*command) as process:
            await page.goto((await process.stdout.readline()).split()[1].decode())
            await expect(page.locator(".item").first).to_be_visible()
            await expect(page.get_by_role("status")).not_to_contain_text("without a suggestion")
            await page.keyboard.press("u")
            await expect(page.locator(".item strong")).to_contain_text(["?"] * PHOTOS_PER_CLASS)
            await save_screenshots(page, tmp_path / "review")
            await label_albums(page)
        await run_process(
            program_path,
            "service",
            "install",
            data_path,
            "--allow-battery",
            "--threads",
            "1",
            *options,
        )

        # The test runs the unit's command in place of systemd.
        [unit_path] = (tmp_path / "config/systemd/user").iterdir()
        command = shlex.split(re.search("ExecStart=:(.*)", unit_path.read_text())[1])
        assert Path(command[0]).parent == program_path.parent
        await run_process(*command)
        turn = await network.wait_for_turn(1)
        assert turn.settlement.reward > 0
        assert len(UsedExamples(state).ids) == 2 * PHOTOS_PER_CLASS
        async with start_process(*command):
            await Service(state).wait_for_log(f"Turn 1 earned {turn.settlement.reward} credits")
            await Service(state).wait_for_log("0 unused examples")
        status = await run_process(program_path, "status", *options)
        assert "Traceback" not in await run_process(program_path, "service", "logs", *options)
        assert f"Balance: {turn.settlement.reward} credits" in status
        await page.goto(network.operator.invite.urls[0])
        await expect(page.locator("main")).to_contain_text(offer["link"])
        await save_screenshots(page, tmp_path / "dashboard")

"""Prepares the inputs of scenarios/real from public downloads (journal/earlier-figures.md).

python benchmarks/real_data.py photos CIFAR-10-images OUTPUT_DIRECTORY
python benchmarks/real_data.py text DIRECTORY_OF_DEB_FILES OUTPUT_DIRECTORY
python benchmarks/real_data.py backbone model.safetensors OUTPUT_DIRECTORY
"""

import argparse
import re
import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path

import safetensors.torch

from mirelay.tasks.registry import load_task

SCENARIO_DIRECTORY = Path(__file__).parent.parent / "scenarios" / "real"

# The other packages have the sources of a Sphinx manual.
TEXT_PATTERNS = {"git-doc": "*.txt", "perl-doc": "*.pod", "vim-runtime": "doc/*.txt"}
SPHINX_PATTERN = "*.rst.txt"


def load_scenario_task(name):
    settings = tomllib.loads((SCENARIO_DIRECTORY / f"{name}.toml").read_text("utf-8"))["task"]
    return load_task(settings["name"], settings["options"])


def prepare_photos(source, output_directory):
    """Merge the two parts of CIFAR-10, because each seed draws its own test set."""
    for part in ("train", "test"):
        for class_directory in (source / part).iterdir():
            destination = output_directory / "photos" / class_directory.name
            destination.mkdir(parents=True, exist_ok=True)
            for path in class_directory.glob("*.jpg"):
                shutil.copyfile(path, destination / f"{part}-{path.name}")


def prepare_text(source, output_directory):
    """Each package becomes one top-level directory, which the task treats as a source."""
    task, pack_path = load_scenario_task("text"), output_directory / "text.pack"
    with tempfile.TemporaryDirectory() as text_directory:
        for archive in source.glob("*.deb"):
            extract_text(archive, Path(text_directory, archive.name.partition("_")[0]))
        task.pack_dataset(Path(text_directory), pack_path)
    dataset = task.load_dataset(pack_path)
    print(f"{pack_path}: {len(dataset)} examples, fingerprint {dataset.compute_fingerprint()}")


def extract_text(archive, package_directory):
    package_directory.mkdir()
    with tempfile.TemporaryDirectory() as root:
        subprocess.run(["dpkg-deb", "--extract", archive, root], check=True)
        paths = Path(root).rglob(TEXT_PATTERNS.get(package_directory.name, SPHINX_PATTERN))
        for index, path in enumerate(sorted(path for path in paths if not path.is_symlink())):
            try:
                text = path.read_text("utf-8")
            except UnicodeDecodeError:
                print(f"Skipped {path.relative_to(root)}, which is not UTF-8")
            else:
                (package_directory / f"{index:05}.txt").write_text(text, "utf-8")


def prepare_backbone(source, output_directory):
    """Keep as many leading blocks as the scenario's model has."""
    depth = len(load_scenario_task("fine-tuning").create_model().blocks)
    tensors = {
        name: tensor
        for name, tensor in safetensors.torch.load_file(source).items()
        if not (match := re.match(r"blocks\.(\d+)\.", name)) or int(match[1]) < depth
    }
    safetensors.torch.save_file(tensors, output_directory / "backbone.safetensors")


def main():
    preparers = {"photos": prepare_photos, "text": prepare_text, "backbone": prepare_backbone}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=preparers)
    parser.add_argument("source", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    preparers[arguments.kind](arguments.source, arguments.output_directory)


if __name__ == "__main__":
    main()

"""Includes point one way: a folder uses only those before it in the top CMakeLists.txt."""

import re

import pytest

from harness.build import REPO

SOURCE = REPO / "src"
FOLDERS = re.search(r"foreach\(folder\s([^)]*)\)", (REPO / "CMakeLists.txt").read_text())[1].split()
FOLDERS.insert(0, "abi")  # It has only headers.


def layer_of(path):
    return FOLDERS.index(max((folder for folder in FOLDERS if path.startswith(f"{folder}/")), key=len))


def upward_includes(path, text):
    included = re.findall(r'^#include "([^"]+)"', text, re.MULTILINE)
    return [f"{path} includes {other}" for other in included if (SOURCE / other).exists() and layer_of(other) > layer_of(path)]


def test_no_folder_includes_from_a_later_one():
    files = [file for file in SOURCE.rglob("*") if file.suffix in (".cc", ".h", ".S")]
    assert len(files) > 500
    assert [found for file in files for found in upward_includes(str(file.relative_to(SOURCE)), file.read_text())] == []


@pytest.mark.parametrize("path", ["base/error.h", "base/memory/ledger.h", "runs/vault/vault.cc"])
def test_an_upward_include_is_found(path):
    assert upward_includes(path, '#include "cluster/node/lead.h"\n')

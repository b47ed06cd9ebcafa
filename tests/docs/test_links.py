"""Every link between the project's pages, and every page that a source file names, must exist."""

import re

import pytest

from tests.docs.pages import ROOT

DIRECTORY_NAMES = ("benchmarks", "deploy", "docs", "journal", "src", "tests")
TEXT_SUFFIXES = (".js", ".md", ".py", ".service", ".toml", ".yml")
FENCED_CODE = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!https?:)([^)\s]+)\)")
PAGE_MENTION = re.compile(r"(?<![\w/])(?:docs|journal|tests)/[\w/-]+\.md(?:#[\w-]+)?")


def list_text_files():
    paths = [*ROOT.glob("*.md"), *(path for name in DIRECTORY_NAMES for path in (ROOT / name).rglob("*"))]
    return [path for path in paths if path.suffix in TEXT_SUFFIXES]


def read_prose(path):
    return FENCED_CODE.sub("", path.read_text())


def list_anchors(path):
    """As GitHub derives them from the headings."""
    headings = re.findall(r"^#+ (.+)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_target_valid(page_path, base_directory, target):
    name, _, anchor = target.partition("#")
    path = base_directory / name if name else page_path
    return path.exists() and (not anchor or anchor in list_anchors(path))


def list_broken_targets(path):
    targets = [(ROOT, target) for target in PAGE_MENTION.findall(path.read_text())]
    if path.suffix == ".md":
        targets += [(path.parent, target) for target in RELATIVE_LINK.findall(read_prose(path))]
    return [target for directory, target in targets if not is_target_valid(path, directory, target)]


def test_all_links_resolve():
    broken = [
        f"{path.relative_to(ROOT)}: {item}"
        for path in list_text_files()
        for item in list_broken_targets(path)
    ]
    assert not broken, "\n".join(broken)


@pytest.mark.parametrize("target", ["missing.md", "page.md#missing", "#in-code"])
def test_broken_link_is_found(tmp_path, target):
    path = tmp_path / "page.md"
    path.write_text(f"# A `site`'s bill\n[valid](#a-sites-bill) [broken]({target})\n```\n# In code\n```\n")
    assert list_broken_targets(path) == [target]


@pytest.mark.parametrize(
    ("index_name", "pattern"), [("README.md", "docs/*.md"), ("journal/README.md", "*.md")]
)
def test_index_links_to_every_page(index_name, pattern):
    index_path = ROOT / index_name
    names = {target.partition("#")[0] for target in RELATIVE_LINK.findall(read_prose(index_path))}
    listed_paths = {index_path.parent / name for name in names} | {index_path}
    assert set(index_path.parent.glob(pattern)) - listed_paths == set()

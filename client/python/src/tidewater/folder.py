"""Finds the record of a named payment, by the same rules as the command.

Invariant: a payment with no record counts as unpaid only in a folder that was begun on purpose. A folder that is missing or empty
may be a fresh container's, or be beside a copy of the key. A new key begins one folder by itself, and a person begins any other.
"""

import os
import re
import shlex
import unicodedata
from bisect import insort
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from urllib.parse import unquote, unquote_to_bytes

from .errors import Undecided

MARK = "begun.txt"  # no record has a dot in its name
MAX_NAME_BYTES = 80  # so that an escaped name is within the 255 that a file system allows
MOST_LINKS = 40  # that Linux follows in a path
LARGE_FOLDER = 1000  # entries, which take about as long to list as a page takes to sync
MAY_BE_ODD = re.compile("%[0189A-F]|%7F|^%20|%20$|%20%20")  # an escaped name with a stray space, or a byte that is not printable ASCII

_listed: dict[str, dict[str, list[str]]] = {}  # the odd names of large folders. Only earlier releases make such names, so a process lists each once


def locate(folder: str | os.PathLike[str], name: str) -> Path:
    """Returns where a folder has the record of a name, or is to have it.

    A payment must have one name. So a number is the same with any leading zeros, and a name that looks just like another is refused.
    Earlier releases took each spelling for a name of its own, so their records are looked for first.
    """
    if not os.fspath(folder) or not 1 <= len(name.encode()) <= MAX_NAME_BYTES:
        raise ValueError(f"a payment needs a folder, and a name of 1 to {MAX_NAME_BYTES} bytes; got {folder!r} and {name!r}")
    if used := find(folder, name):
        return used
    if _mended(name) != name or "\ufffd" in name:
        raise ValueError(f"the name {name!a} could be taken for another: it must be in the form NFC, with no unseen character, and no space but one between words")
    return Path(folder, _escape(_shortest(name)))


def find(folder: str | os.PathLike[str], name: str) -> Path | None:
    """Goes by any page, so that a record which has lost its first is found, and stops its payment."""
    padded = [_shortest(name).zfill(width) for width in range(1, MAX_NAME_BYTES + 1)] if _is_number(name) else []
    return _first_used(folder, map(_escape, [name, *padded])) or _first_used(folder, _odd_names(folder).get(_shortest(name), []))


def _first_used(folder: str | os.PathLike[str], entries: Iterable[str]) -> Path | None:
    for path in (Path(folder, entry) for entry in entries):
        with suppress(FileNotFoundError, NotADirectoryError):
            if any(file.endswith(".json") for file in os.listdir(path)):
                return path
    return None


def _odd_names(folder: str | os.PathLike[str]) -> dict[str, list[str]]:
    """A folder's entries whose names could be taken for others, by the name that each has once it is mended."""
    if (path := os.path.abspath(folder)) in _listed:
        return _listed[path]
    odd: dict[str, list[str]] = {}
    count = 0
    with suppress(FileNotFoundError, NotADirectoryError), os.scandir(folder) as entries:
        for count, entry in enumerate(entries, 1):
            if MAY_BE_ODD.search(entry.name) and (plain := _mended(name := unquote(entry.name, errors="surrogateescape"))) != name:
                insort(odd.setdefault(_shortest(plain), []), entry.name, key=unquote_to_bytes)  # so that all payers choose alike
    if count > LARGE_FOLDER:
        _listed[path] = odd
    return odd


def _mended(name: str) -> str:
    """The name that a reader sees."""
    seen = "".join(c for c in name if c in "\t\n\v\f\r" or unicodedata.category(c) not in ("Cc", "Cf"))
    return unicodedata.normalize("NFC", " ".join(seen.split()))


def _shortest(name: str) -> str:
    return str(int(name)) if _is_number(name) else name


def _is_number(name: str) -> bool:
    return name.isascii() and name.isdigit()


def _escape(name: str) -> str:
    """Capitals are escaped too, since some file systems take them for small letters."""
    return re.sub(rb"[^a-z0-9_-]", lambda byte: b"%%%02X" % ord(byte[0]), name.encode()).decode()


def is_begun(folder: Path) -> bool:
    """Whether it has the mark, or has a named payment's record, as the folders of earlier releases do. An order makes its record in any folder."""
    with suppress(OSError), os.scandir(folder) as entries:
        return (folder / MARK).exists() or any(os.path.exists(f"{entry.path}/1.json") and not re.fullmatch("order-[0-9a-f]{64}", entry.name) for entry in entries)
    return False


def check_begun(folder: Path) -> None:
    if not is_begun(folder):
        raise Undecided(
            f"{folder} has no records, so nothing shows what is paid already. Find the folder that this sender has used. Only if there has never "
            f"been one, begin it by hand, and not in a script: mkdir -p {shlex.quote(str(folder))} && touch {shlex.quote(str(folder / MARK))}"
        )


def begin_if_unused(folder: Path, key_file: str | os.PathLike[str], sender: str) -> None:
    """`tidewater keygen sender` leaves a note beside a key. That becomes the mark in one step, so it serves once. If this fails, `check_begun` says what to do."""
    note = Path(f"{_paths(key_file)[-1]}.unused")
    with suppress(OSError):
        if note.read_bytes().startswith(f"{sender} {os.stat(key_file).st_ino}\n".encode()) and _is_original(note):  # most copies of the key have another inode
            folder.mkdir(exist_ok=True)
            try:
                note.rename(folder / MARK)
            except OSError:
                if is_begun(folder):  # on another file system, and begun by hand
                    note.unlink()


def _is_original(note: Path) -> bool:
    """Whether nothing has happened to it since it was written. Opening it to write makes a container copy it out of its image, which shows."""
    with note.open("r+b") as file:
        info = os.fstat(file.fileno())
    return info.st_nlink == 1 and info.st_ctime_ns == info.st_mtime_ns


def _paths(file: str | os.PathLike[str]) -> list[str]:
    """A file's path as it is given, and after each symbolic link that leads on from there."""
    paths = [os.fspath(file)]
    while os.path.islink(paths[-1]) and len(paths) <= MOST_LINKS:
        paths.append(os.path.join(os.path.dirname(paths[-1]), os.readlink(paths[-1])))
    return paths


def beside(file: str | os.PathLike[str], name: str) -> Path:
    """The folder is beside the file itself, but earlier releases put it beside the link that they were given."""
    folders = [Path(f"{path}.payments") for path in _paths(file)]
    used = [folder for folder in folders if find(folder, name)]
    if any(not folder.samefile(used[0]) for folder in used):
        raise Undecided(f"each of {', '.join(map(str, used))} has a record of {name!r}; name the folder that is right")
    return (used or [folder for folder in folders if is_begun(folder)] or folders)[-1]

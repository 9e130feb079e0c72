"""Finds the record of a named payment, by the same rules as the command.

Invariant: a payment with no record counts as unpaid only in a folder that was begun on purpose. A folder that is missing or empty
may be a fresh container's, or be beside a copy of the key. A new key begins one folder by itself, and a person begins any other.
"""

import os
import re
import shlex
import unicodedata
from contextlib import suppress
from pathlib import Path

from .errors import Undecided

MARK = "begun.txt"  # no record has a dot in its name
MAX_NAME_BYTES = 80  # so that an escaped name is within the 255 that a file system allows
MOST_LINKS = 40  # that Linux follows in a path
SLIPS = ("{}", "{}\r", "{}\n", "{}\r\n", "{} ", "{}\t", " {}", "\ufeff{}", "\ufeff{}\r")  # what files and scripts often leave around a name


def locate(folder: str | os.PathLike[str], name: str) -> Path:
    """Returns where a folder has the record of a name, or is to have it.

    A payment must have one name. So a number is the same with any leading zeros, and a name that looks just like another is refused.
    Earlier releases took each spelling for a name of its own, so their records are looked for first.
    """
    if not os.fspath(folder) or not 1 <= len(name.encode()) <= MAX_NAME_BYTES:
        raise ValueError(f"a payment needs a folder, and a name of 1 to {MAX_NAME_BYTES} bytes; got {folder!r} and {name!r}")
    if used := find(folder, name):
        return used
    unseen = any(c != " " and (c == "\ufffd" or unicodedata.category(c) in ("Cc", "Cf", "Zs", "Zl", "Zp")) for c in name)
    if unseen or "" in name.split(" ") or not unicodedata.is_normalized("NFC", name):
        raise ValueError(f"the name {name!a} could be taken for another: it must be in the form NFC, with no unseen character, and no space but one between words")
    return Path(folder, _escape(str(int(name)) if _is_number(name) else name))


def find(folder: str | os.PathLike[str], name: str) -> Path | None:
    """Goes by any page, so that a record which has lost its first is found, and stops its payment."""
    spellings = [*(slip.format(name) for slip in SLIPS), unicodedata.normalize("NFD", name)]
    if _is_number(name):
        spellings += [str(int(name)).zfill(width) for width in range(1, MAX_NAME_BYTES + 1)]
    for path in (Path(folder, _escape(spelling)) for spelling in spellings if len(spelling.encode()) <= MAX_NAME_BYTES):
        with suppress(FileNotFoundError, NotADirectoryError):
            if any(file.endswith(".json") for file in os.listdir(path)):
                return path
    return None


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
        if note.read_bytes().startswith(f"{sender} {os.stat(key_file).st_ino}\n".encode()):  # a copy of both files has another inode
            folder.mkdir(exist_ok=True)
            try:
                note.rename(folder / MARK)
            except OSError:
                if is_begun(folder):  # on another file system, and begun by hand
                    note.unlink()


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

"""What has been issued for one payment, as docs/paying.md lays it out: a folder of numbered pages, which never change.

Invariant: a page is written only by a process that has read all the pages before it, and only one process gets each number.
So two can't both issue, and there is no lock for a kill or a pause to leave behind.
"""

import errno
import json
import os
import re
import secrets
import sys
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from .answers import Json
from .errors import Undecided
from .folder import beside, check_begun, locate
from .items import Body

if sys.platform != "win32":
    import fcntl

FORMAT = 1


@dataclass(frozen=True, slots=True)
class Issue:
    """One item of a payment's line, and how it ended. Lines count from 1."""

    line: int
    body: Body
    state: Literal["issued", "included", "never"] = "issued"
    height: int | None = None

    @classmethod
    def of(cls, written: Json) -> "Issue":
        if (body := Body.fromhex(written["item"])).id != written["id"]:
            raise ValueError(f"item {written['id']} is damaged")
        return cls(written["line"], body, written["state"], written.get("height"))

    def written(self) -> Json:
        return {"line": self.line, "id": self.body.id, "item": self.body.hex(), "state": self.state} | ({"height": self.height} if self.height else {})

    def may_follow(self, last: "Issue | None") -> bool:
        if self.state == "issued":
            return last is None or last.state == "never"
        return self.state in ("included", "never") and last == Issue(self.line, self.body)


class Record:
    """The record of the payment with this name. `folder` must be on a disk that you won't lose or roll back.

    A new name is refused unless the folder has been begun. A new key file begins one folder at its first payment. Begin any other
    once, by hand, with an empty file begun.txt: if a program makes that at each start, a lost folder pays everything again.
    Any processes may use one payment's record at once, but each thread needs a `Record` of its own.
    """

    def __init__(self, folder: str | os.PathLike[str], name: str) -> None:
        self.path = locate(folder, name)
        self.lines: list[Issue] = []
        """Each line's last issue, as of the last `read`."""
        self._pages = 0
        self.read()

    @classmethod
    def beside(cls, key_file: str | os.PathLike[str], name: str) -> "Record":
        """The record that `tidewater submit --until-included` keeps by default, in KEY.payments, by whatever link the key is named."""
        return cls(beside(key_file, name), name)

    def open(self) -> None:
        """Makes room for pages. It raises `Undecided` if the name is new to a folder that may not have all of the sender's records."""
        self.read()
        if not self.lines:
            check_begun(self.path.parent)
        self.path.mkdir(exist_ok=True)
        for folder in self.path.parent / "..", self.path.parent:
            _sync_folder(folder)

    def read(self) -> bool:
        """Takes in the new pages, and reports whether there were any. It syncs their names, since their writer may have been killed before it could."""
        known = self._pages
        if not known and not self.path.exists():
            return False
        newest = max((int(page.stem) for page in self.path.iterdir() if re.fullmatch(r"[0-9]+\.json", page.name)), default=0)
        while self._pages < newest:
            try:
                page = json.loads(self._next_page.read_bytes())
                if page["format"] != FORMAT or not page["issues"]:
                    raise ValueError(f"it has format {page['format']} and {len(page['issues'])} issues, and this client reads format {FORMAT}")
                self.lines = self._after([Issue.of(issue) for issue in page["issues"]])
            except (OSError, ValueError, LookupError, TypeError) as error:
                raise Undecided(f"the record can't be read at {self._next_page}: {error!r}") from error
            self._pages += 1
        _sync_folder(self.path)
        return newest > known

    def add(self, issues: Sequence[Issue]) -> None:
        """Writes the next page, unless another process has. Either way the record is then up to date, and on the disk."""
        self._after(issues)
        if not self._pages:
            check_begun(self.path.parent)
            self.path.mkdir(exist_ok=True)
        partial = self.path / f".{secrets.token_hex(16)}.partial"
        try:
            with partial.open("x") as file:
                print(json.dumps({"format": FORMAT, "issues": [issue.written() for issue in issues]}), file=file, flush=True)
                _sync(file.fileno())
            with suppress(FileExistsError):
                os.link(partial, self._next_page)
        finally:
            partial.unlink(missing_ok=True)
        self.read()

    def adopt(self, earlier: Sequence[Issue]) -> None:
        """Begins an empty record with the last item that was signed in some other way for each line, and any ending that is known."""
        if earlier and not self.lines:
            self.add([*(Issue(issue.line, issue.body) for issue in earlier), *(issue for issue in earlier if issue.state != "issued")])

    @property
    def _next_page(self) -> Path:
        return self.path / f"{self._pages + 1}.json"

    def _after(self, issues: Sequence[Issue]) -> list[Issue]:
        lines = dict(enumerate(self.lines, 1))
        for issue in issues:
            if not 1 <= issue.line <= len(lines) + 1 or not issue.may_follow(lines.get(issue.line)):
                raise ValueError(f"item {issue.body.id} can't be {issue.state} at line {issue.line} now")
            lines[issue.line] = issue
        return list(lines.values())


def _sync(descriptor: int) -> None:
    """On macOS, fsync leaves the bytes in the drive's cache. Some of its file systems, such as SMB, have nothing stronger."""
    if sys.platform != "win32" and (full := getattr(fcntl, "F_FULLFSYNC", None)):
        try:
            fcntl.fcntl(descriptor, full)
            return
        except OSError as error:
            if error.errno != errno.ENOTSUP:
                raise
    os.fsync(descriptor)


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        _sync(descriptor)
    finally:
        os.close(descriptor)

"""Builds the node with a wall clock that the checker can set wrong.

Go reads the time without a system call, so nothing outside a process can change it. This overlays the standard
library, and no file of the project: time.Now adds the seconds that it finds in the file that $CLOCK_ERROR names.
The monotonic clock is left alone, as it is when a real machine's clock is set.
"""

import json
import subprocess
from pathlib import Path

READING = "\tsec, nsec, mono := runtimeNow()\n"
ERROR = """package time

import (
	"syscall"
	"unsafe"
)

var clockError = func() *int64 {
	path, _ := syscall.Getenv("CLOCK_ERROR")
	fd, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	page, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return new(int64)
	}
	return (*int64)(unsafe.Pointer(&page[0]))
}()
"""


def build(root, binary):
    package = Path(subprocess.check_output(["go", "env", "GOROOT"], cwd=root, text=True).strip(), "src/time")
    before, after = (package / "time.go").read_text().split(READING)
    sources = {"time.go": before + READING + "\tsec += *clockError\n" + after, "clock_error.go": ERROR}
    for name, text in sources.items():
        binary.with_name(name).write_text(text)
    overlay = binary.with_name("overlay.json")
    overlay.write_text(json.dumps({"Replace": {str(package / name): str(binary.with_name(name)) for name in sources}}))
    subprocess.run(["go", "build", "-overlay", overlay, "-o", binary, "./cmd/tidewater"], cwd=root, check=True)

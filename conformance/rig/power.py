"""A disk that forgets, at a power cut, all that was not synced: each file's bytes, and each folder's names.

The node is the real binary. It is started through this file, under a seccomp filter that hands its every fsync and
fdatasync to a process of the checker's. That copies what was to be synced, and so knows just what would survive.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import select
import shutil
import socket
import stat
import struct
import sys

SECCOMP, FSYNC, FDATASYNC = {"x86_64": (317, 74, 75), "aarch64": (277, 82, 83)}[os.uname().machine]
NO_NEW_PRIVS, SET_MODE_FILTER, NEW_LISTENER = 38, 1, 8
RECEIVE, SEND = 0xC0502100, 0xC0182101
CALL, RESULT = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")


def launch(orders, command):
    """Becomes the command, having sent the disk the descriptor on which its syncs arrive."""
    load_call, jump_if, give, allow, notify = 0x20, 0x15, 0x06, 0x7FFF0000, 0x7FC00000
    steps = [(load_call, 0, 0, 0), (jump_if, 2, 0, FSYNC), (jump_if, 1, 0, FDATASYNC), (give, 0, 0, allow), (give, 0, 0, notify)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    listener = libc.syscall(SECCOMP, SET_MODE_FILTER, NEW_LISTENER, struct.pack("HP", len(steps), ctypes.addressof(code)))
    if listener < 0:
        raise OSError(ctypes.get_errno(), "seccomp")
    with orders:
        socket.send_fds(orders, [b"watch"], [listener])
    os.execv(command[0], command)


class Disk:
    """Takes orders: `work`, `fail` and `hang` say what becomes of syncs, `cut` leaves only what was synced, and `keep` takes all that is there for synced."""

    def __init__(self, folder):
        self.folder, self.mode, self.hung = folder, b"work", []
        self.synced = {}  # inode -> a file's bytes, or a folder's {name: inode}
        self.pins = {}    # inode -> a descriptor, so that its number is not used again

    def serve(self, orders):
        poll = select.poll()
        poll.register(orders, select.POLLIN)
        while True:
            for fd, events in poll.poll():
                if fd == orders.fileno():
                    order, listeners, *_ = socket.recv_fds(orders, 16, 1)
                    if not order:
                        return
                    if listeners:
                        poll.register(listeners[0], select.POLLIN)
                    else:
                        self._obey(order)
                        orders.send(b"done")
                elif events & select.POLLIN:
                    with contextlib.suppress(FileNotFoundError):  # the caller has gone
                        self._sync(fd, *CALL.unpack(fcntl.ioctl(fd, RECEIVE, bytes(CALL.size))))
                else:
                    poll.unregister(fd)

    def _obey(self, order):
        if order == b"cut":
            root = self._pin(self.folder)
            self._clear(self.folder, root)
            self._restore(self.folder, root)
        if order in (b"cut", b"keep"):
            self._remember(self.folder)
            for parent, folders, files in os.walk(self.folder):
                for name in folders + files:
                    self._remember(os.path.join(parent, name))
            return
        self.mode, hung, self.hung = order, self.hung, []
        for call in hung:
            with contextlib.suppress(FileNotFoundError):
                self._sync(*call)

    def _sync(self, listener, *call):
        ticket, thread, *_, fd = call[:7]
        if self.mode == b"hang":
            self.hung.append((listener, *call))
            return
        if self.mode == b"work":
            self._remember(f"/proc/{thread}/fd/{fd}")
        fcntl.ioctl(listener, SEND, RESULT.pack(ticket, 0, -errno.EIO if self.mode == b"fail" else 0, 0))

    def _remember(self, path):
        if not os.path.isdir(path):
            with open(path, "rb") as file:
                self.synced[self._pin(f"/proc/self/fd/{file.fileno()}")] = file.read()
            return
        names = {}
        for name in os.listdir(path):
            with contextlib.suppress(FileNotFoundError):
                names[name] = self._pin(os.path.join(path, name))
        self.synced[self._pin(path)] = names
        named = {inode for names in self.synced.values() if isinstance(names, dict) for inode in names.values()}
        for inode in self.pins.keys() - named:
            if os.fstat(self.pins[inode]).st_nlink == 0:
                os.close(self.pins.pop(inode))
                self.synced.pop(inode, None)

    def _pin(self, path):
        fd = os.open(path, os.O_PATH)
        inode = os.fstat(fd).st_ino
        if self.pins.setdefault(inode, fd) != fd:
            os.close(fd)
        return inode

    def _clear(self, path, inode):
        """A folder that survives stays the same one, or a relay would take it for a copy."""
        if not os.path.isdir(path):
            os.remove(path)
        elif os.stat(path).st_ino != inode:
            shutil.rmtree(path)
        else:
            for name in os.listdir(path):
                self._clear(os.path.join(path, name), self.synced.get(inode, {}).get(name))

    def _restore(self, path, inode):
        if stat.S_ISDIR(os.fstat(self.pins[inode]).st_mode):
            os.makedirs(path, exist_ok=True)
            for name, child in self.synced.get(inode, {}).items():
                self._restore(os.path.join(path, name), child)
        else:
            with open(path, "wb") as file:
                file.write(self.synced.get(inode, b""))


if __name__ == "__main__":
    _, role, descriptor, *rest = sys.argv
    if role == "disk":
        Disk(*rest).serve(socket.socket(fileno=int(descriptor)))
    else:
        launch(socket.socket(fileno=int(descriptor)), rest)

package main

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// Only root can stage two users. Anyone else signs a file of their own.
func TestAColleagueWhoSignsLeavesTheRequestInItsGroup(t *testing.T) {
	path, group := filepath.Join(t.TempDir(), "request.json"), os.Getgid()
	writeFile(t, path, "draft")
	signed := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its lesser rights
		if unix.Setgroups([]int{group + 1}) == nil && os.Chown(path, os.Getuid()+1, group+1) == nil {
			group++
		}
		var none [2]unix.CapUserData
		signed <- errors.Join(unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]), rewrite(path, []byte("signed")))
	}()
	var stat unix.Stat_t
	if err := errors.Join(<-signed, unix.Stat(path, &stat)); err != nil || int(stat.Gid) != group {
		t.Errorf("group %d's file is now group %d's: %v", group, stat.Gid, err)
	}
}

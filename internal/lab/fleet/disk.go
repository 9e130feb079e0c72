package fleet

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// A snapshot is a folder's files, held open, and how long each was at one moment.
// Nodes append, rename and delete, so it stays true while the node runs on.
type snapshot []snapshotFile

type snapshotFile struct {
	*os.File
	name string // within the folder
	size int64
}

// copyDisk copies the node's folder as a crash would leave it. The node is frozen
// only while its files are listed, not while they are copied.
func (n *node) copyDisk(to string) error {
	running := n.life != nil && !n.paused && n.thefts == 0
	if running {
		n.life.process.Pause()
	}
	files, err := takeSnapshot(n.Spec.Dir)
	if running {
		n.life.process.Resume()
	}
	err = errors.Join(err, os.MkdirAll(to, 0o700))
	for _, file := range files {
		err = errors.Join(err, file.copyInto(to), file.Close())
	}
	return err
}

func takeSnapshot(dir string) (snapshot, error) {
	var files snapshot
	add := func(name string) error {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		size, err := file.Seek(0, io.SeekEnd)
		files = append(files, snapshotFile{file, name, size})
		return err
	}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = add(name)
		}
		// The folder may have been wiped, and a signal takes a moment to freeze a node.
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return files, err
}

func (f snapshotFile) copyInto(dir string) error {
	path := filepath.Join(dir, f.name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	to, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, io.NewSectionReader(f, 0, f.size))
	return errors.Join(err, to.Close())
}

// moveBack replaces what a folder holds with what its copy does, and removes the copy.
// Folders that both have stay the same ones. So, as with a snapshot, the node can't tell.
func moveBack(dir, copyDir string) error {
	err := os.MkdirAll(dir, 0o700)
	current, errCurrent := os.ReadDir(dir)
	old, errOld := os.ReadDir(copyDir)
	if err = errors.Join(err, errCurrent, errOld); err != nil {
		return err
	}
	for _, entry := range current {
		if !slices.ContainsFunc(old, func(e fs.DirEntry) bool { return e.Name() == entry.Name() }) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	for _, entry := range old {
		to, from := filepath.Join(dir, entry.Name()), filepath.Join(copyDir, entry.Name())
		if entry.IsDir() {
			err = errors.Join(err, moveBack(to, from))
		} else {
			err = errors.Join(err, os.Rename(from, to))
		}
	}
	return errors.Join(err, os.Remove(copyDir))
}

package nemesis

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/powerloss"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// backupAge is how long a node runs between its backup and the kill of a restore fault.
const backupAge = time.Second

func (p *processControl) wipeNodes(nodes []string) (undo func() error, err error) {
	p.diskMutex.Lock()
	defer p.diskMutex.Unlock()
	return p.wipeNodesLocked(nodes)
}

func (p *processControl) wipeNodesLocked(nodes []string) (undo func() error, err error) {
	undo, err = p.killNodes(nodes)
	for _, name := range nodes {
		err = errors.Join(err, os.RemoveAll(p.cluster.FindNode(name).DataDirectory))
	}
	return undo, err
}

// cutPower kills the nodes. Half of their files lose all unsynced writes, and the others keep a random number of them.
func (p *processControl) cutPower(nodes []string, source *rand.Rand) (undo func() error, err error) {
	p.diskMutex.Lock()
	defer p.diskMutex.Unlock()
	undo, err = p.killNodes(nodes)
	for _, name := range nodes {
		directory := p.cluster.FindNode(name).DataDirectory
		// After an overlapping wipe, the node has at most its lock file, and no journal yet.
		if entries, _ := os.ReadDir(directory); len(entries) <= 1 {
			continue
		}
		_, dropErr := powerloss.DropUnsyncedWrites(directory, func(writeCount int) int {
			return source.IntN(2) * source.IntN(writeCount+1)
		})
		err = errors.Join(err, dropErr)
	}
	return undo, err
}

// restoreNodes pauses the nodes for a backup, lets them run on, kills them and puts the backup back.
func (p *processControl) restoreNodes(ctx context.Context, nodes []string, onPaused func()) (undo func() error, err error) {
	p.diskMutex.Lock()
	defer p.diskMutex.Unlock()
	resume, err := p.pauseNodes(nodes)
	onPaused()
	err = errors.Join(err, p.backUpNodes(nodes), resume())
	wait.Sleep(ctx, backupAge)

	undo, killErr := p.killNodes(nodes)
	err = errors.Join(err, killErr)
	for _, name := range nodes {
		if directory := p.cluster.FindNode(name).DataDirectory; err == nil {
			err = errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory))
		}
	}
	return undo, err
}

// backUpNodes copies the data directories of paused nodes. It holds the mutex, because an upgrade or the end of
// a kill would otherwise run a node while its files are copied.
func (p *processControl) backUpNodes(nodes []string) (err error) {
	defer p.lock()()
	for _, name := range nodes {
		p.cluster.WaitUntilPaused(name)
		directory := p.cluster.FindNode(name).DataDirectory
		err = errors.Join(err, copyDirectory(directory+".backup", directory))
	}
	return err
}

// copyDirectory copies the tree at source, which may not exist, to a new directory.
func copyDirectory(destination, source string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		target := destination + path[len(source):]
		switch {
		case err != nil:
		case entry.IsDir():
			err = os.MkdirAll(target, 0o700)
		default:
			err = copyFile(target, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(destination, source string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}

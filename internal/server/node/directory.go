package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/system/powerloss"
)

// identity is identity.json, which ties a data directory to one node and one table layout.
type identity struct {
	// FormatVersion is the cluster version that the node has reached. An older release refuses the directory.
	FormatVersion clusterversion.Version `json:"format_version"`
	Node          string                 `json:"node"`
	LayoutHash    string                 `json:"layout_hash"`
	// Checksum covers exactly the fields above, in later releases too. The first release wrote none.
	Checksum string `json:"checksum"`
}

func (i identity) computeChecksum() string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %s %s", i.FormatVersion, i.Node, i.LayoutHash)))
}

// openDirectory locks the data directory, and refuses one that would be misread.
func (n *node) openDirectory() error {
	if err := os.MkdirAll(n.directory, 0o700); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(n.directory, config.LockFileName))
	if err != nil {
		return fmt.Errorf("data directory %s is in use by another process: %w", n.directory, err)
	}
	n.closers = append(n.closers, lock.Close)
	if mutation.IsTestBuild {
		// Every store of the process opens its files through vfs.Default.
		if vfs.Default, err = powerloss.Wrap(vfs.Default, n.directory); err != nil {
			return err
		}
	}
	return n.checkIdentity()
}

func (n *node) getIdentity() (expected identity, path string) {
	return identity{Node: n.self.Name, LayoutHash: n.cluster.HashLayout()}, filepath.Join(n.directory, "identity.json")
}

func (n *node) hasIdentity() bool {
	_, path := n.getIdentity()
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// writeIdentity ties a new data directory to the node. It follows confirmLayout, so that a corrected configuration can use the directory.
func (n *node) writeIdentity() error {
	if n.hasIdentity() {
		return nil
	}
	return errors.Join(n.storeIdentity(clusterversion.V1), fsutil.SyncDirectory(vfs.Default, filepath.Dir(n.directory)))
}

func (n *node) storeIdentity(version clusterversion.Version) error {
	stored, path := n.getIdentity()
	stored.FormatVersion = version
	stored.Checksum = stored.computeChecksum()
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return fsutil.ReplaceFile(path, data, 0o600)
}

// recordVersion stops the node if it fails, because the node could then receive nothing from the others.
func (n *node) recordVersion(version clusterversion.Version) error {
	err := n.storeIdentity(version)
	if err != nil {
		n.fail(err)
	}
	return err
}

// checkIdentity also loads the cluster version.
func (n *node) checkIdentity() error {
	expected, path := n.getIdentity()
	data, err := os.ReadFile(path)
	var stored identity
	isDamaged := err == nil &&
		(json.Unmarshal(data, &stored) != nil || stored.Checksum != "" && stored.Checksum != stored.computeChecksum())
	n.hasKnownFormats.Store(isDamaged || stored.Checksum != "" || stored.FormatVersion != clusterversion.V1)
	switch {
	case isDamaged || errors.Is(err, os.ErrNotExist):
		// The peers confirm the layout and supply the version, as for a new directory.
		n.version = clusterversion.NewGate(clusterversion.V1, n.recordVersion)
		return os.RemoveAll(path)
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	case stored.FormatVersion < clusterversion.V1 || stored.FormatVersion > clusterversion.Newest:
		return fmt.Errorf("%s has format version %d, and this release reads version 1 to %d",
			path, stored.FormatVersion, clusterversion.Newest)
	case stored.Node != expected.Node:
		return fmt.Errorf("data directory %s belongs to node %s", n.directory, stored.Node)
	case stored.LayoutHash != expected.LayoutHash:
		return fmt.Errorf("data directory %s was written with another schema, shards, search_partitions or log_replicated_changes than %s has: restore those settings", n.directory, n.cluster.Path)
	default:
		n.version = clusterversion.NewGate(stored.FormatVersion, n.recordVersion)
		return nil
	}
}

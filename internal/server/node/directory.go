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
	// IsUnconfirmed means that the cluster version has not risen since the directory was created. It rises only with
	// peers of the same layout.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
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
	if err := n.checkIdentity(); err != nil {
		return err
	}
	return n.markEarlierRows()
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
	created := n.buildIdentity(n.version.GetActive())
	created.IsUnconfirmed = true
	return errors.Join(n.storeIdentity(created), fsutil.SyncDirectory(vfs.Default, filepath.Dir(n.directory)))
}

func (n *node) buildIdentity(version clusterversion.Version) identity {
	built, _ := n.getIdentity()
	built.FormatVersion = version
	built.Checksum = built.computeChecksum()
	return built
}

func (n *node) storeIdentity(stored identity) error {
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	_, path := n.getIdentity()
	return fsutil.ReplaceFile(path, data, 0o600)
}

// recordVersion stops the node if it fails, because the node could then receive nothing from the others.
func (n *node) recordVersion(version clusterversion.Version) error {
	err := n.storeIdentity(n.buildIdentity(version))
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
	n.hasKnownFormats.Store(isDamaged || stored.Checksum != "" || errors.Is(err, os.ErrNotExist))
	switch {
	case isDamaged || errors.Is(err, os.ErrNotExist):
		// The peers confirm the layout and supply the version, as for a new directory.
		n.version = clusterversion.NewGate(n.getLowestVersion(), n.recordVersion)
		return os.RemoveAll(path)
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	case stored.FormatVersion < 1 || stored.FormatVersion > clusterversion.Newest:
		return fmt.Errorf("%s has format version %d, and this release reads version 1 to %d",
			path, stored.FormatVersion, clusterversion.Newest)
	case stored.Node != expected.Node:
		return fmt.Errorf("data directory %s belongs to node %s", n.directory, stored.Node)
	case stored.LayoutHash != expected.LayoutHash:
		return fmt.Errorf("data directory %s was written with another schema, shards, search_partitions or log_replicated_changes than %s has: restore those settings", n.directory, n.cluster.Path)
	default:
		return n.loadVersion(stored)
	}
}

// getLowestVersion returns the version below which no node may run beside this one. The nodes of a PostgreSQL split are
// upgraded together, because each converts the databases' metadata.
func (n *node) getLowestVersion() clusterversion.Version {
	if n.cluster.PostgreSQL != nil {
		return clusterversion.Newest
	}
	return clusterversion.Oldest
}

// loadVersion raises a directory to the lowest version before the node writes anything that its release would misread.
// That needs no other node, since those of a lower version cannot connect.
func (n *node) loadVersion(stored identity) error {
	version := max(stored.FormatVersion, n.getLowestVersion())
	raised := n.buildIdentity(version)
	raised.IsUnconfirmed = stored.IsUnconfirmed || stored.FormatVersion == 1
	if stored.Checksum == "" {
		raised.Checksum = "" // The files of the first release have not opened yet. See hasKnownFormats.
	}
	n.version = clusterversion.NewGate(version, n.recordVersion)
	// A sole survivor has no peer left to ask.
	n.isLayoutConfirmed.Store(!raised.IsUnconfirmed || !n.isInitial())
	if version == stored.FormatVersion {
		return nil
	}
	return n.storeIdentity(raised)
}

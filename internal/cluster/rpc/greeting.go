package rpc

import (
	"bufio"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Layout is what both ends of a connection must agree on before it carries a row (R19). An empty hash matches any.
type Layout struct {
	// RowHash covers the encoding and the placement of rows. A client has it once it has read the schema.
	RowHash string
	// SettingsHash covers the settings that only nodes know.
	SettingsHash string
}

// greeting is what each end says of itself. It is in the call id and the method of the hello frame and of its answer.
type greeting struct {
	supportedVersion      clusterversion.Version
	rowHash, settingsHash string
}

func writeGreeting(writer *frameWriter, kind frameKind, flags uint32, layout *Layout, body []byte) error {
	return writer.write(kind, uint32(clusterversion.Newest), flags, layout.RowHash+" "+layout.SettingsHash, body)
}

func parseGreeting(frame header) greeting {
	parsed := greeting{supportedVersion: clusterversion.Version(frame.callID)}
	parsed.rowHash, parsed.settingsHash, _ = strings.Cut(string(frame.method), " ")
	return parsed
}

// check refuses the other end if its release is too old, or if it has another layout.
func (g greeting) check(layout *Layout) error {
	if g.supportedVersion < clusterversion.Oldest {
		return failure.New(failure.Refused,
			"one end runs a release of cluster version %d, and the other needs version %d or later: stop all nodes, start "+
				"them on the new release, and rebuild the Go clients with it, as docs/upgrades.md describes",
			max(g.supportedVersion, 1), clusterversion.Oldest)
	}
	differs := func(a, b string) bool { return a != "" && b != "" && a != b }
	if differs(g.rowHash, layout.RowHash) || differs(g.settingsHash, layout.SettingsHash) {
		return failure.New(failure.Refused,
			"the caller has another schema, shards, search_partitions or log_replicated_changes than the node")
	}
	return nil
}

// versionLink carries the cluster version between two nodes. The version precedes every frame that may use it, so the
// receiver has recorded it before it stores anything that an older release would misread. The connection ends at the
// first frame after the version has risen above the peer's release. The zero value is a client's connection.
type versionLink struct {
	gate          *clusterversion.Gate
	peerSupported clusterversion.Version
}

func (l versionLink) checkPeer(active clusterversion.Version) error {
	if l.gate != nil && l.peerSupported < active {
		return failure.New(failure.Refused,
			"the cluster is at version %d, and the release of one end supports up to version %d: upgrade that node",
			active, l.peerSupported)
	}
	return nil
}

// appendAnnouncement appends a kindVersion frame if the version has risen above announced, which it updates.
func (l versionLink) appendAnnouncement(buffer []byte, announced *clusterversion.Version) ([]byte, error) {
	active := l.gate.GetActive()
	if l.gate == nil || active <= *announced {
		return buffer, nil
	}
	if err := l.checkPeer(active); err != nil {
		return buffer, err
	}
	*announced = active
	return appendHeader(buffer, kindVersion, 0, uint32(active), "", 0), nil
}

// readHeader returns the next frame that is not an announcement.
func (l versionLink) readHeader(reader *bufio.Reader) (header, error) {
	for {
		frame, err := readHeader(reader)
		switch {
		case err != nil:
		case frame.kind != kindVersion || frame.bodyBytes != 0:
			return frame, l.checkPeer(l.gate.GetActive())
		case l.gate != nil:
			err = l.gate.Raise(clusterversion.Version(frame.group))
		}
		if err != nil {
			return frame, err
		}
	}
}

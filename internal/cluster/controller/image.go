package controller

import (
	"encoding/json"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const formatVersion = 1

// image is everything that the group replicates.
type image struct {
	AppliedIndex uint64        `json:"applied_index"`
	State        *State        `json:"state"`
	Events       []admin.Event `json:"events"`
	CommandIDs   []string      `json:"command_ids"`
}

// imageFile is the form of an image on disk and in a snapshot.
type imageFile struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint64          `json:"checksum"`
	Image         json.RawMessage `json:"image"`
}

func (i image) encode() ([]byte, error) {
	data, err := json.Marshal(i)
	if err != nil {
		return nil, err
	}
	return json.Marshal(imageFile{FormatVersion: formatVersion, Checksum: xxh3.Hash(data), Image: data})
}

func decodeImage(data []byte) (image, error) {
	var file imageFile
	var decoded image
	if err := json.Unmarshal(data, &file); err != nil {
		return decoded, failure.New(failure.Corrupt, "the controller's state is corrupt: %v", err)
	}
	if file.FormatVersion != formatVersion {
		return decoded, failure.New(failure.Corrupt,
			"the controller's state has format version %d, and this release reads version %d",
			file.FormatVersion, formatVersion)
	}
	if xxh3.Hash(file.Image) != file.Checksum {
		return decoded, failure.New(failure.Corrupt, "the controller's state is corrupt: its checksum differs")
	}
	return decoded, decodeWhole(file.Image, &decoded)
}

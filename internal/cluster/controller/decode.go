package controller

import (
	"bytes"
	"encoding/json"
	"errors"
)

// decodeWhole is json.Unmarshal that fails at an unknown field. A replica that ignored one would differ from a replica
// of a newer release.
func decodeWhole(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if decoder.InputOffset() != int64(len(data)) {
		return errors.New("bytes follow the JSON value")
	}
	return nil
}

package httpcheck

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"testing"
)

// parseETag returns the version in an ETag header, which must have the form that is documented for the store and
// copyName: EPOCH.POSITION on the built-in store, opaque on PostgreSQL's write side, and either for a copy there.
func parseETag(header string, isPostgreSQL bool, copyName string) (version, error) {
	var ordered version
	_, err := fmt.Sscanf(header, `"%d.%d"`, &ordered[0], &ordered[1])
	if !isPostgreSQL || err == nil && copyName != "" {
		return ordered, err
	}
	return parseOpaqueETag(header)
}

// parseOpaqueETag returns the epoch and the log position with which an opaque ETag starts. No application may rely on
// them. The checker takes them only as a proposed order of the writes, which it checks against every response.
func parseOpaqueETag(header string) (version, error) {
	text, err := strconv.Unquote(header)
	if err != nil {
		return version{}, err
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return version{}, err
	}
	reader := bytes.NewReader(encoded)
	epoch, epochErr := binary.ReadUvarint(reader)
	position, positionErr := binary.ReadUvarint(reader)
	return version{epoch, position}, errors.Join(epochErr, positionErr)
}

func TestETagMustHaveTheFormOfItsStore(t *testing.T) {
	const ordered, opaque = `"2.7"`, `"AgcB"`
	for _, test := range []struct {
		header, copyName      string
		isPostgreSQL, isValid bool
	}{
		{ordered, "", false, true}, {opaque, "", false, false}, {opaque, "search", false, false},
		{opaque, "", true, true}, {ordered, "", true, false},
		{opaque, "total", true, true}, {ordered, "total", true, true},
		{"2.7", "", false, false}, {"AgcB", "", true, false}, {"", "total", true, false},
	} {
		actual, err := parseETag(test.header, test.isPostgreSQL, test.copyName)
		if (err == nil) != test.isValid || test.isValid && actual != (version{2, 7}) {
			t.Errorf("%+v: parseETag returned %v and error %v", test, actual, err)
		}
	}
}

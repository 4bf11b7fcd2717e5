package pgroute

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
)

// ComputeShard returns the shard of a shard key, given in its text form: decimal digits for an integer,
// and lower case with hyphens for a UUID.
func ComputeShard(shardKey string, shardCount int) int {
	digest := sha256.Sum256([]byte(shardKey))
	return int(binary.BigEndian.Uint32(digest[:]) % uint32(shardCount))
}

// GetMetadataSchema returns the name of the schema that tablesplit adds beside a table. The name needs no quoting.
func GetMetadataSchema(schemaName, table string) string {
	const maxReadableBytes = 24
	readable := strings.Map(func(r rune) rune {
		if r >= 'a' && r <= 'z' || r >= '0' && r <= '9' {
			return r
		}
		return '_'
	}, strings.ToLower(table))
	digest := sha256.Sum256([]byte(schemaName + "\x00" + table))
	return fmt.Sprintf("tablesplit_%s_%x", readable[:min(len(readable), maxReadableBytes)], digest[:4])
}

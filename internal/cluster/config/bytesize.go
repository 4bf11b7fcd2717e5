package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// ByteSize is a number of bytes, written as 4096, 512MiB or 1.5 GB.
type ByteSize int64

var byteUnits = []struct {
	suffix string
	size   ByteSize
}{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3}, {"B", 1}, {"", 1}}

// ParseByteSize parses a number with an optional unit, in any letter case.
func ParseByteSize(text string) (ByteSize, error) {
	for _, unit := range byteUnits {
		if digits, ok := strings.CutSuffix(strings.ToLower(text), strings.ToLower(unit.suffix)); ok {
			number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
			if size := number * float64(unit.size); err == nil && size >= 0 && size < math.MaxInt64 {
				return ByteSize(size), nil
			}
		}
	}
	return 0, fmt.Errorf("%q is not a size such as 512MiB or 2GiB", text)
}

// String returns the exact size in the largest binary unit that divides it.
func (s ByteSize) String() string {
	for _, unit := range byteUnits[:4] {
		if s != 0 && s%unit.size == 0 {
			return strconv.FormatInt(int64(s/unit.size), 10) + unit.suffix
		}
	}
	return strconv.FormatInt(int64(s), 10) + "B"
}

// Approximate returns the size rounded for display.
func (s ByteSize) Approximate() string {
	for _, unit := range byteUnits[:4] {
		if s >= unit.size {
			return fmt.Sprintf("%.1f %s", float64(s)/float64(unit.size), unit.suffix)
		}
	}
	return fmt.Sprintf("%d B", int64(s))
}

// MarshalYAML implements yaml.Marshaler.
func (s ByteSize) MarshalYAML() (any, error) { return s.String(), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *ByteSize) UnmarshalYAML(node *yaml.Node) (err error) {
	if *s, err = ParseByteSize(node.Value); err != nil {
		return &yaml.TypeError{Errors: []string{fmt.Sprintf("line %d: %v", node.Line, err)}}
	}
	return nil
}

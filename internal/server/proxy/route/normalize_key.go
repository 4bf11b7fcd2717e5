package route

import (
	"cmp"
	"net/netip"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// keyOnlyTypes has the types that need a canonical text only as the shard key. In any other column the server reads them,
// which accepts more formats.
var keyOnlyTypes = map[uint32]ValueType{
	pgtype.TimestampOID: timestampType, pgtype.TimestamptzOID: timestampType, pgtype.CIDROID: networkType,
	pgtype.MacaddrOID: hardwareAddressType, pgtype.Macaddr8OID: hardwareAddressType,
}

var timestampPattern = regexp.MustCompile(
	`^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d)(:\d\d)?(?:\.(\d+))? ?(Z|[+-]\d\d(?::?\d\d(?::\d\d)?)?)?)?$`)

// normalizeTimestamp accepts only ISO 8601, and for timestamptz only with an offset. Other texts depend on the session.
func normalizeTimestamp(text string, column *Column) (string, validity) {
	if text == "infinity" || text == "-infinity" {
		return text, valid
	}
	match := timestampPattern.FindStringSubmatch(text)
	if match == nil {
		return "", unknown
	}
	date, minute, second, fraction, offset := match[1], match[2], match[3], strings.TrimRight(match[4], "0"), match[5]
	if column.TypeOID == pgtype.TimestampOID || offset == "Z" {
		offset = "+00" // A timestamp without time zone ignores it.
	}
	// An insert rounds a value with more digits, and a comparison does not.
	if offset == "" || len(fraction) > column.Scale || fraction != "" && second == "" {
		return "", unknown
	}
	offset = (strings.ReplaceAll(offset, ":", "") + "0000")[:len("+000000")]
	parsed, err := time.Parse("2006-01-02 15:04:05-070000", date+" "+cmp.Or(minute, "00:00")+cmp.Or(second, ":00")+offset)
	if err != nil {
		return "", unknown // The server also accepts 24:00 and a leap second.
	}
	return parsed.UTC().Format("2006-01-02T15:04:05") + strings.TrimSuffix("."+fraction, ".") + "Z", valid
}

// normalizeNetwork accepts no abbreviated IPv4 address.
func normalizeNetwork(text string) (string, validity) {
	prefix, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil && address.Zone() == "" {
		prefix, err = netip.PrefixFrom(address, address.BitLen()), nil
	}
	// The server prints the end of an IPv4-compatible address in decimal, and Go does not.
	address := prefix.Addr()
	if err != nil || prefix != prefix.Masked() ||
		compatibleAddresses.Contains(address) && !address.IsLoopback() && !address.IsUnspecified() {
		return "", unknown
	}
	return prefix.String(), valid
}

var (
	compatibleAddresses    = netip.MustParsePrefix("::/96")
	hardwareAddressPattern = regexp.MustCompile(`^[0-9a-f]{2}([:.-]?[0-9a-f]{2})+$`)
	hardwareSeparators     = strings.NewReplacer(":", "", "-", "", ".", "")
)

func normalizeHardwareAddress(text string, column *Column) (string, validity) {
	text = strings.ToLower(strings.Trim(text, spaces))
	digits, expectedLength := hardwareSeparators.Replace(text), 12
	if column.TypeOID == pgtype.Macaddr8OID {
		if expectedLength = 16; len(digits) == 12 {
			digits = digits[:6] + "fffe" + digits[6:]
		}
	}
	if len(digits) != expectedLength || !hardwareAddressPattern.MatchString(text) {
		return "", unknown
	}
	var octets []string
	for ; digits != ""; digits = digits[2:] {
		octets = append(octets, digits[:2])
	}
	return strings.Join(octets, ":"), valid
}

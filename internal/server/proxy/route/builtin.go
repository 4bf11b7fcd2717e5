package route

import (
	"slices"
	"strings"
)

// portableFunctions and portablePrefixes name the built-in functions that are not IMMUTABLE, but that depend only on
// the clock, the session's settings and role, or the definition of an argument's type. Any side can run them.
var (
	portableFunctions = strings.Fields(`age clock_timestamp concat concat_ws convert convert_from convert_to current_setting
		current_user date extract format gen_random_uuid generate_series get_current_ts_config getdatabaseencoding in_range
		length make_timestamptz money numeric overlaps phraseto_tsquery plainto_tsquery quote_literal quote_nullable
		row_to_json session_user setseed statement_timestamp to_char to_date to_json to_jsonb to_number to_timestamp
		to_tsquery to_tsvector ts_debug ts_headline ts_parse ts_token_type uuidv4 uuidv7 version websearch_to_tsquery
		inet_client_addr inet_client_port system_user textsend`)
	portablePrefixes = strings.Fields(`array_ date_ enum_ json_ jsonb_ random time xml pg_sleep pg_typeof pg_column_size
		pg_size_ pg_input_`)
)

func (c *Catalog) isBuiltin(functionName string) bool {
	found, _ := c.findObject(Function, []string{systemSchema}, functionName)
	return found != nil
}

// getBuiltinFlags returns the flags of one of PostgreSQL's functions. One that is not known to be portable needs the source.
func (c *Catalog) getBuiltinFlags(name string) Flags {
	hasPrefix := func(prefixes ...string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	switch {
	case !c.isBuiltin(name), hasPrefix(portablePrefixes...), slices.Contains(portableFunctions, name):
		return 0
	case name == "nextval", name == "currval", name == "lastval", name == "setval":
		return UsesSequence
	case slices.Contains(startTimeFunctions, name):
		return UsesStartTime
	case name == "set_config":
		return CallsSetConfig
	case name == "pg_notify":
		return Notifies | NeedsSource
	case hasPrefix("pg_advisory", "pg_try_advisory"):
		return UsesAdvisoryLock | NeedsSource
	case strings.Contains(name, "_to_xml"), name == "ts_stat", name == "ts_rewrite":
		return ReadsShard | NeedsSource | RunsUnknownCode
	case hasPrefix("lo_creat", "lo_from", "lo_put", "lo_unlink", "lo_import", "lo_truncate", "lowrite"):
		return NeedsSource | WritesSource
	case hasPrefix("pg_"): // Some of these read the catalogs, although they are IMMUTABLE.
		return NeedsSource
	case slices.ContainsFunc(c.routines[routineKey{name: name}], func(routine *Routine) bool {
		return routine.Schema == systemSchema && !routine.IsImmutable
	}):
		return NeedsSource
	}
	return 0
}

package proxy

import (
	"cmp"
	"encoding/hex"
	"hash/maphash"
	"slices"
	"strings"
)

// settingKind orders the replay of settings, and tells the rows of buildStateQuery apart.
type settingKind byte

const (
	builtinSetting settingKind = '1' + iota
	customSetting
	authorizationSetting
	roleSetting
	// This kind is for a setting that the current role may set, and the login's role may not.
	_
	// The remaining kinds are not replayed. A role without the privilege has got a boundSetting from a SECURITY DEFINER
	// function.
	boundSetting
	// backendState is anything that pins a connection, and changes the result of no statement on another.
	backendState
	listenedChannel
	advisoryLock
	// temporaryRelation has the name of a table of the group.
	temporaryRelation
	// missingStatement means that the backend lacks the statements of the reset.
	missingStatement
)

// isBackendSetting is true for a row of pg_settings that is backendState: a replay could fail, the timeout needs a
// backend of its own, or the value names an object or needs a privilege that a shard's server may lack.
const isBackendSetting = `(name IN ('temp_buffers', 'default_tablespace', 'temp_tablespaces', 'default_table_access_method')
	OR name = 'idle_session_timeout' AND setting <> '0'
	OR context <> 'user' AND category ~ '^(Reporting|Statistics|Developer|Client Connection Defaults / Shared)')`

const isTransactionSetting = "name IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')"

// withArguments begins each query for a session's state. $1 is the names of the custom settings, which pg_settings omits,
// $2 the login's role, and $3 Proxy.groupNames.
const withArguments = `WITH arguments(names, login, group_names) AS (SELECT pg_catalog.convert_from($1, 'UTF8'),
	pg_catalog.convert_from($2, 'UTF8')::pg_catalog.name,
	pg_catalog.string_to_array(pg_catalog.convert_from($3, 'UTF8'), pg_catalog.chr(10))::pg_catalog.name[])`

const temporaryRows = `SELECT ':', relname::pg_catalog.text, '' FROM pg_catalog.pg_class, arguments
	WHERE relname = ANY(group_names) AND relnamespace = pg_catalog.pg_my_temp_schema()`

const withSettings = withArguments + `, settings AS MATERIALIZED (
		SELECT name, setting, reset_val, source, context, category FROM pg_catalog.pg_settings
		WHERE source = 'session' OR pg_catalog.strpos(name, '.') > 0 OR name IN ('application_name', 'transaction_read_only')),
	setting_rows(kind, name, value) AS (
		SELECT CASE WHEN ` + isBackendSetting + ` THEN '7'
				WHEN context = 'user' OR pg_catalog.has_parameter_privilege(login, name, 'SET') THEN '1'
				WHEN pg_catalog.has_parameter_privilege(name, 'SET') THEN '5' ELSE '6' END, name, setting
			FROM settings, arguments
			WHERE source = 'session' AND NOT ` + isTransactionSetting + ` AND (context = 'user' OR setting <> reset_val)
		UNION ALL SELECT '2', custom, pg_catalog.current_setting(custom, true)
			FROM arguments, pg_catalog.string_to_table(names, ',') custom
			WHERE custom NOT IN (SELECT pg_catalog.lower(name) FROM settings)
				AND pg_catalog.current_setting(custom, true) IS NOT NULL
		UNION ALL SELECT '3', 'session_authorization', session_user::pg_catalog.text FROM arguments WHERE session_user <> login
		UNION ALL SELECT '4', 'role', pg_catalog.current_setting('role'))`

// buildStateQuery encodes rows, which are a kind, a name and a value. The hexadecimal UTF-8 does not depend on
// client_encoding, and a long value takes several rows, so that each fits in one frame.
func buildStateQuery(with, rows string) string {
	return with + ` SELECT kind, pg_catalog.encode(pg_catalog.convert_to(name, 'UTF8'), 'hex'),
		pg_catalog.encode(pg_catalog.substr(bytes, start, 8192), 'hex')
	FROM (SELECT kind, name, pg_catalog.convert_to(value, 'UTF8') AS bytes FROM (` + rows + `) state(kind, name, value) OFFSET 0) encoded,
		pg_catalog.generate_series(1, GREATEST(pg_catalog.length(bytes), 1), 8192) start
	ORDER BY kind COLLATE pg_catalog."C", name COLLATE pg_catalog."C", start`
}

// applySettingsQuery gives a connection the settings of encodeSettings in $1, for the transaction if $2.
// replaceSettingsQuery also resets those that $1 lacks, which costs a read of pg_settings.
var applySettingsQuery, replaceSettingsQuery = buildApplyQuery("false"), buildApplyQuery("true")

// An empty custom setting keeps its default if a loaded extension defines it.
func buildApplyQuery(resetsOthers string) string {
	return `WITH given(step, name, value) AS (
		SELECT step, pg_catalog.convert_from(pg_catalog.decode(pg_catalog.split_part(entry, '=', 1), 'hex'), 'UTF8'),
			pg_catalog.convert_from(pg_catalog.decode(pg_catalog.split_part(entry, '=', 2), 'hex'), 'UTF8')
		FROM pg_catalog.string_to_table($1, ',') WITH ORDINALITY entries(entry, step))
	SELECT FROM (SELECT * FROM given UNION ALL
		SELECT CASE WHEN context = 'user' OR pg_catalog.has_parameter_privilege(name, 'SET') THEN 0 ELSE 2.5 END, name, NULL
			FROM pg_catalog.pg_settings WHERE ` + resetsOthers + ` AND source = 'session' AND setting <> reset_val
				AND NOT ` + isTransactionSetting + " AND NOT " + isBackendSetting + ` AND name NOT IN (SELECT name FROM given)
		ORDER BY 1 OFFSET 0) ordered
	WHERE CASE WHEN pg_catalog.current_setting(name, true) = value THEN false
		WHEN value = '' AND pg_catalog.strpos(name, '.') > 0 AND 'NO_SHOW_ALL' <> ALL(pg_catalog.pg_settings_get_flags(name))
			THEN pg_catalog.set_config(name, NULL, $2) IS NULL
		ELSE pg_catalog.set_config(name, value, $2) IS NULL END`
}

// setting is a value that the server has reported.
type setting struct {
	kind        settingKind
	name, value string
}

// appendStateRow takes the columns of a row of buildStateQuery.
func appendStateRow(rows []setting, kind, encodedName, encodedValue string) []setting {
	// The server has encoded them.
	name, _ := hex.DecodeString(encodedName)
	value, _ := hex.DecodeString(encodedValue)
	if last := len(rows) - 1; last >= 0 && rows[last].kind == settingKind(kind[0]) && rows[last].name == string(name) {
		rows[last].value += string(value)
		return rows
	}
	return append(rows, setting{settingKind(kind[0]), string(name), string(value)})
}

// findSetting returns the zero setting if settings lacks name.
func findSetting(settings []setting, name string) setting {
	if index := slices.IndexFunc(settings, func(candidate setting) bool { return candidate.name == name }); index >= 0 {
		return settings[index]
	}
	return setting{}
}

// listChangedNames returns the names that have another value in after than in before, or are in only one of them.
func listChangedNames(before, after []setting) (names []string) {
	for _, candidate := range slices.Concat(before, after) {
		name := candidate.name
		if findSetting(before, name) != findSetting(after, name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// encodeSettings returns $1 of applySettingsQuery. It begins with the login's role, which may have the privileges.
func (i *identity) encodeSettings(settings []setting) string {
	all := append([]setting{{name: "session_authorization", value: i.login.User}, {name: "role", value: "none"}}, settings...)
	if findSetting(settings, "role").kind == 0 {
		index := slices.IndexFunc(all, func(candidate setting) bool { return candidate.kind > roleSetting })
		if index < 0 {
			index = len(all)
		}
		all = slices.Insert(all, index, setting{name: "role", value: i.routingSettings.role})
	}
	entries := make([]string, len(all))
	for index, entry := range all {
		entries[index] = hex.EncodeToString([]byte(entry.name)) + "=" + hex.EncodeToString([]byte(entry.value))
	}
	return strings.Join(entries, ",")
}

// settingSet has the settings of a session that differ from those of a new connection. It is immutable.
type settingSet struct {
	// settings is in the order of the replay.
	settings []setting
	// replay has an encoded Bind and Execute for each of replayCount commands.
	replay      []byte
	replayCount int
	// hash covers the settings that can affect a Parse.
	hash uint64
}

// noSettings is what a new connection has. discardedSettings stands for those from before a DISCARD ALL.
var noSettings, discardedSettings = &settingSet{}, &settingSet{}

// newSettingSet takes ownership of settings.
func newSettingSet(settings []setting) *settingSet {
	slices.SortFunc(settings, func(a, b setting) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.name, b.name)) })
	set := &settingSet{settings: settings}
	var placeholders []string
	// statement_timeout comes last, so that it applies to no other command of the replay.
	var timeout []byte
	for _, entry := range settings {
		switch {
		case entry.kind == customSetting && entry.value == "":
			placeholders = append(placeholders, entry.name)
			continue
		case entry.name == "statement_timeout":
			timeout = appendCall(nil, replayStatementName, entry.name, entry.value)
		default:
			set.replay = appendCall(set.replay, replayStatementName, entry.name, entry.value)
		}
		set.replayCount++
		if entry.name != "application_name" && entry.kind != roleSetting && entry.kind != customSetting {
			set.hash += maphash.Comparable(hashSeed, entry)
		}
	}
	set.replay = append(set.replay, timeout...)
	if len(placeholders) > 0 {
		set.replay = append(appendCall(nil, placeholderStatementName, strings.Join(placeholders, ",")), set.replay...)
		set.replayCount++
	}
	return set
}

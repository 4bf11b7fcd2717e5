// Package sqltext classifies SQL by its text, without I/O.
package sqltext

import (
	"slices"
	"sync/atomic"
)

// Flags are the properties of a text that the proxy acts on.
type Flags uint32

const (
	// MayUseTables is set unless the text certainly reads and writes no table.
	MayUseTables Flags = 1 << iota
	// MayWrite means that the text can fire a trigger or evaluate a default.
	MayWrite
	// MayChangeSession means that the text can create or remove state that outlasts its transaction.
	MayChangeSession
	// PinsSession means that the text creates or uses session state that no query can list.
	PinsSession
	// ReadsSequenceState means that the text calls currval or lastval.
	ReadsSequenceState
	// ChangesCatalog means that the text has DDL.
	ChangesCatalog
	// MayCopy means that the text has a COPY, during which the server ignores Sync.
	MayCopy
	// Deallocates means that the text has DEALLOCATE or DISCARD.
	Deallocates
	// MayNameCurrentTime means that a literal such as 'today' may get its value when the text is parsed.
	MayNameCurrentTime
	// ChangesLiteralSettings means that the text can change one of LiteralSettings, if only for its transaction.
	ChangesLiteralSettings
	// MayRunDDL means that the text, or a routine that it reaches, can change a definition, a privilege or a role.
	MayRunDDL
	// ChangesSettings means that the text can change a setting, if only for its transaction.
	ChangesSettings
	// RunsDynamicCode means that the text can run a command that no text shows. It comes with DynamicFlags.
	RunsDynamicCode
	// SetsUnlistedSetting means that the text can set a name that CustomSettings lacks. With PinsSession the value can
	// outlast the transaction.
	SetsUnlistedSetting
	// UsesUnlistedSetting means that the text can read or reset a name that ReadSettings lacks.
	UsesUnlistedSetting
	// SetsSeed means that the text can call setseed, and UsesSeed that it can call a function such as random.
	SetsSeed
	UsesSeed
	// DependsOnSession means that the text's result can differ between two sessions.
	DependsOnSession
	// CachesSessionValue means that the text can reach an immutable function with DependsOnSession. The server
	// evaluates that once, and keeps the result in a plan.
	CachesSessionValue
	// MayPrepare means that the text has a PREPARE, or dynamic SQL, of which any part can be one.
	MayPrepare
	// DefersCode means that the text has a PREPARE, a DECLARE or an OPEN, and RunsDeferredCode an EXECUTE, a FETCH or a MOVE.
	DefersCode
	RunsDeferredCode
	// RunsRoutine means that the text can reach a DO block, a procedure, a trigger, or a function that is volatile or
	// opens a cursor. Those can have any effect on the transaction, whatever the statement's row count.
	RunsRoutine
	// MayCommit means that the text can reach a COMMIT or a ROLLBACK in a procedure or a DO block.
	MayCommit
)

// DeferredFlags are the flags that an EXECUTE or a FETCH can have from its PREPARE or DECLARE.
const DeferredFlags = MayPrepare | ChangesSettings | ChangesLiteralSettings | RunsDynamicCode | SetsUnlistedSetting | UsesUnlistedSetting |
	UsesSeed | CachesSessionValue

// DynamicFlags are those of a command that no text shows.
const DynamicFlags = RunsDynamicCode | MayChangeSession | ChangesSettings | ChangesLiteralSettings | DependsOnSession

// Effects is what running a text may do to its session.
type Effects struct {
	Flags Flags
	// CustomSettings has the names with a dot that the text may set. pg_settings does not list those.
	CustomSettings []string
	// ReadSettings has the names with a dot that the text may read.
	ReadSettings []string
}

// Add merges other into e, and reports whether e changed.
func (e *Effects) Add(other Effects) (hasChanged bool) {
	flags, nameCount := e.Flags, len(e.CustomSettings)+len(e.ReadSettings)
	e.Flags |= other.Flags
	e.addNames(&e.CustomSettings, other.CustomSettings, unlistedSessionFlags)
	e.addNames(&e.ReadSettings, other.ReadSettings, UsesUnlistedSetting)
	return e.Flags != flags || len(e.CustomSettings)+len(e.ReadSettings) > nameCount
}

// addNames sets overflowFlags if list has no room for one of names.
func (e *Effects) addNames(list *[]string, names []string, overflowFlags Flags) {
	for _, name := range names {
		switch {
		case slices.Contains(*list, name):
		case len(*list) < maxListLength:
			*list = append(*list, name)
		default:
			e.Flags |= overflowFlags
		}
	}
}

// Statement is the classification of a Query's or a Parse's text, which can have several commands. It is immutable.
type Statement struct {
	Text string
	Effects
	// ResolvesLiterals means that the text is a query or DML with a string literal, which its Parse gives a value.
	ResolvesLiterals bool
	// MayHideCommands means that the text has a DO block, or a backslash that the lexer may have misread.
	MayHideCommands bool
	// IsConstant means that the text changes settings, to values that depend only on its parameters, its tables and
	// the role. If it computes a name, the change is local.
	IsConstant bool
	// ApplicationNameResets has the commands that give application_name its default.
	ApplicationNameResets []CommandEnd
	// Names has the keywords and identifiers, and CalledNames those that a parenthesis follows.
	Names, CalledNames []string
	// SettingParameters has the index of each parameter that is the first argument of a set_config.
	SettingParameters []int
	// ExecutedNames and DeallocatedNames have the prepared statements of each EXECUTE and DEALLOCATE, in order.
	ExecutedNames, DeallocatedNames []string

	// reached caches the last result of Routines.GetEffects.
	reached atomic.Pointer[reachedEffects]
}

// getSize estimates the bytes that the Statement keeps allocated.
func (s *Statement) getSize() int {
	const fixedSize, entrySize = 256, 24
	entryCount := cap(s.Names) + cap(s.CalledNames) + cap(s.CustomSettings) + cap(s.ReadSettings) + cap(s.SettingParameters) +
		cap(s.ExecutedNames) + cap(s.DeallocatedNames) + cap(s.ApplicationNameResets)
	// A name in upper case is a copy.
	return fixedSize + 2*len(s.Text) + entrySize*entryCount
}

package recovery

import _ "embed"

// DumpScript precedes tabledef.DefinitionScript, which calls its functions.
//
//go:embed dump.sql
var DumpScript string

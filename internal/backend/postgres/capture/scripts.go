package capture

import (
	_ "embed"
)

//go:embed log_tables.sql
var LogTablesScript string

//go:embed capture.sql
var CaptureScript string

//go:embed log.sql
var LogScript string

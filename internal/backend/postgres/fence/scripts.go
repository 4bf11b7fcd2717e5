package fence

import (
	_ "embed"
)

var (
	//go:embed fence.sql
	ownershipCheckScript string
	//go:embed triggers.sql
	triggerScript string
)

// FenceScript creates or replaces the fence's functions.
var FenceScript = ownershipCheckScript + triggerScript

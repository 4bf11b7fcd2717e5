package fence

import (
	_ "embed"
)

//go:embed fence.sql
var FenceScript string

//go:embed condition.sql
var ConditionScript string

package fence

import (
	_ "embed"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

var (
	//go:embed fence.sql
	ownershipCheckScript string
	//go:embed triggers.sql
	triggerScript string
	//go:embed row_triggers.sql
	rowTriggerScript string
	// RetirementScript is a step of `retire` in a shard.
	//go:embed retire.sql
	RetirementScript string
	//go:embed rules.sql
	ruleScript string
	//go:embed reference.sql
	referenceScript string
)

// BuildFenceScript returns the script that creates or replaces the fence's functions in s.
func BuildFenceScript(s *meta.Store) string {
	script, isAdded := ownershipCheckScript+triggerScript+ruleScript+referenceScript, map[string]bool{}
	for number := range s.Group.ListColocated() {
		if suffix := s.GetTriggerSuffix(number); !isAdded[suffix] {
			script += strings.NewReplacer("{trigger_suffix}", suffix, "{shard_key}", "{shard_key"+suffix+"}").Replace(rowTriggerScript)
			isAdded[suffix] = true
		}
	}
	return script
}

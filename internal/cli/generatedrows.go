//go:build generatedrows

package cli

import (
	"fmt"
	"os"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// A benchmark build gives the total table the rows of the workload file in workload.GeneratedRowsVariable.
func init() {
	path := os.Getenv(workload.GeneratedRowsVariable)
	if path == "" {
		return
	}
	spec, err := workload.Load(path)
	if err == nil && !spec.HasGeneratedRows {
		err = fmt.Errorf("workload %s does not set generated_rows", path)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "tablesplit: %s: %v\n", workload.GeneratedRowsVariable, err)
		os.Exit(2)
	}
	rows := workload.NewInitialRows(spec)
	rowstore.SetGeneratedRows(spec.Rows, func() rowstore.RowGenerator { return rows.Clone() })
}

package catalog

import (
	"fmt"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// Problem is something that a store cannot support, or that the operator should know about.
type Problem struct {
	// IsBlocking prevents the installation.
	IsBlocking bool
	Message    string
	// Fix is SQL where there is any.
	Fix string
	// BlocksCutover fails the check, but lets the copy start.
	BlocksCutover bool `db:"-"`
}

func (p Problem) String() string { return p.Message + "; fix: " + p.Fix }

func (p Problem) ToFinding() admin.Finding {
	finding := admin.Finding{Name: "postgresql", Severity: admin.SeverityWarning, Message: p.Message, Fix: p.Fix}
	if p.IsBlocking || p.BlocksCutover {
		finding.Severity = admin.SeverityFailure
	}
	return finding
}

// ProblemList collects the problems of many stores, and reports each once.
type ProblemList struct {
	distinct   []Problem
	storeNames map[Problem][]string
}

func (l *ProblemList) Add(storeName string, problems []Problem) {
	if l.storeNames == nil {
		l.storeNames = map[Problem][]string{}
	}
	for _, problem := range problems {
		if l.storeNames[problem] == nil {
			l.distinct = append(l.distinct, problem)
		}
		l.storeNames[problem] = append(l.storeNames[problem], storeName)
	}
}

// List returns the problems, with their stores at the start of each message.
func (l *ProblemList) List() []Problem {
	problems := make([]Problem, len(l.distinct))
	for i, problem := range l.distinct {
		stores := l.storeNames[problem][0]
		if otherCount := len(l.storeNames[problem]) - 1; otherCount > 0 {
			stores += fmt.Sprintf(" and %d more", otherCount)
		}
		problem.Message = stores + ": " + problem.Message
		problems[i] = problem
	}
	return problems
}

// CheckBinaryColumns returns a problem for each column whose binary format could stop a stream.
func CheckBinaryColumns(mapping *pgtable.Mapping) (problems []Problem) {
	for _, column := range mapping.ListOpaqueColumns() {
		if !column.HasBinaryIO {
			problems = append(problems, Problem{
				BlocksCutover: true,
				Message: fmt.Sprintf(
					"column %q is bytes in the schema, and some values of type %s have no binary format",
					column.Name,
					column.SQLType,
				),
				Fix: "run `tablesplit abort`, and create the cluster with the schema that cluster init derives",
			})
		}
	}
	return problems
}

func ConvertDifferences(differences []pgddl.Difference) []Problem {
	problems := make([]Problem, len(differences))
	for i, difference := range differences {
		problems[i] = Problem{IsBlocking: difference.Severity == pgddl.BlocksStart,
			BlocksCutover: difference.Severity == pgddl.BlocksCutover, Message: difference.Message, Fix: difference.Fix}
	}
	return problems
}

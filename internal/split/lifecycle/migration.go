package lifecycle

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A migration first changes the SQL tables, if there are any. Its decision then publishes the schema with a new
// generation of the split, and it starts the stores in that generation.

func (s *step) alterTables(ctx context.Context) Report {
	if s.AlterTables == nil {
		return Report{Outcome: OutcomeDecided}
	}
	return s.retryUnlessRefused(ctx, func() (Report, error) {
		migrations, err := s.AlterTables(ctx, &s.operation)
		return Report{Outcome: OutcomeDecided, Migrations: migrations}, err
	})
}

func (s *step) completeMigration(ctx context.Context) Report {
	report := Report{Outcome: OutcomeCompleted}
	if s.operation.RestartsStreams {
		report = s.startStores(ctx)
	}
	if report.Outcome != OutcomeCompleted || s.operation.Script == nil {
		return report
	}
	return s.retryUnlessRefused(ctx, func() (Report, error) { return report, s.CompleteTables(ctx, &s.operation) })
}

// retryUnlessRefused gives try no timeout, because an index can take hours to build.
func (s *step) retryUnlessRefused(ctx context.Context, try func() (Report, error)) Report {
	return s.retryOnEach(ctx, []change.Target{{Name: "a table"}}, func(context.Context, change.Target) (Report, error) {
		report, err := try()
		if failure.Is(err, failure.Refused) {
			return Report{Outcome: OutcomeFailed, Error: err.Error()}, nil
		}
		return report, err
	})
}

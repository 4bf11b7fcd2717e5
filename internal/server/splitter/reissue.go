package splitter

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const reissueInterval = 3 * time.Second

// reissueLostCommands repeats a command that a recovery of the controller or of the total table has lost (R13).
// Otherwise the streams could stay stopped while shards take writes, or while copies answer.
func (s *Service) reissueLostCommands(ctx context.Context) {
	for wait.Sleep(ctx, reissueInterval) {
		intent := s.getState()
		if intent.Revision == 0 || intent.GetOperation() != nil {
			continue
		}
		// The controller refuses this generation if a command has begun since intent.
		operation := lifecycle.Operation{ID: rand.Text(), Generation: intent.LastGeneration}
		if latest := s.Schema.GetLatest(); latest.GetRevision() > intent.SchemaRevision {
			operation.Kind = lifecycle.KindMigrate
			operation.Migrations, operation.SchemaRevision = latest.EncodeMigrations(), latest.GetRevision()
		} else if state, err := s.readTotalState(ctx); err == nil {
			operation.Kind = intent.FindLostCommand(state.GetLifecycle())
		}
		if operation.Kind == "" {
			continue
		}
		begin := controller.Command{BeginOperation: &operation}
		if err := s.submit(ctx, begin, s.NodeName, string(operation.Kind), "repeated after a recovery"); err != nil {
			s.Logger.Info("a command was not repeated", "command", operation.Kind, "error", err)
		}
	}
}

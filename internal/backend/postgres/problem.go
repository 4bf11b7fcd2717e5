package postgres

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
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

func (p Problem) toFinding() admin.Finding {
	finding := admin.Finding{Name: "postgresql", Severity: admin.SeverityWarning, Message: p.Message, Fix: p.Fix}
	if p.IsBlocking || p.BlocksCutover {
		finding.Severity = admin.SeverityFailure
	}
	return finding
}

// problemList collects the problems of many stores, and reports each once.
type problemList struct {
	distinct   []Problem
	storeNames map[Problem][]string
}

func (l *problemList) add(storeName string, problems []Problem) {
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

// list returns the problems, with their stores at the start of each message.
func (l *problemList) list() []Problem {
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

const insufficientPrivilege = "42501"

// explainFailure returns the problem of a store that could not be checked.
func explainFailure(s *Store, err error) Problem {
	problem := Problem{IsBlocking: true, Message: strings.TrimPrefix(describeCause(err), s.name+": "),
		Fix: "check the url, that the server runs, and that its port is open"}
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError {
		return problem
	}
	// Without the database's name, the shards' problems are equal.
	config := s.pools.sink.Config().ConnConfig
	problem.Message = strings.Replace(
		serverError.Message,
		fmt.Sprintf("database %q", config.Database),
		"the database",
		1,
	)
	switch _, isConnectError := errors.AsType[*pgconn.ConnectError](err); {
	case serverError.Code == "3D000":
		problem.Fix = "CREATE DATABASE, with the name in the url"
	case serverError.Code == insufficientPrivilege && isConnectError:
		problem.Fix = "GRANT CONNECT ON DATABASE ... TO " + pgtable.Quote(config.User)
	case serverError.Code == insufficientPrivilege:
		problem.Fix = "grant that privilege to " + pgtable.Quote(config.User)
	case strings.HasPrefix(serverError.Code, "28"):
		problem.Fix = "check the role, its password and pg_hba.conf"
	default:
		problem.Fix = "the server's log has the details"
	}
	return problem
}

package postgres

import (
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// DescribeGroup tells topology which keys belong to the main table.
func (s *Source) DescribeGroup(topology *change.Topology) {
	topology.RestrictIndex(meta.GetKeyRange(s.base.Group, 0))
}

// FindSchema returns the schema of the table that key belongs to, or nil if this process has yet to read it.
func (s *Source) FindSchema(key []byte) *schema.Schema { return s.base.FindSchema(key) }

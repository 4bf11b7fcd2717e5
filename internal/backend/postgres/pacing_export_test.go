package postgres

import "github.com/tablesplit/tablesplit/internal/backend/postgres/meta"

// GetBase returns the store that every part of s works through.
func (s *logTable) GetBase() *meta.Store { return s.base }

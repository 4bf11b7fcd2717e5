package change

import "errors"

// ErrForeignRow is in the chain of a comparison's error if a shard's table has a row of another shard.
// The table is readable, so no repair may discard it unsaved.
var ErrForeignRow = errors.New("a row is in the wrong shard")

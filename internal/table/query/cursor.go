package query

import (
	"encoding/base64"
	"errors"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const cursorFormatVersion = 1

var errMalformedCursor = failure.New(failure.Invalid, `"cursor": the value is not a cursor that a search returned`)

// FormatCursor returns the cursor of the page after result, or "" if there is none.
// A cursor holds only a position, so it does not expire and any replica accepts it.
func (q *Query) FormatCursor(result *Result) string {
	if !result.HasMore || len(result.Hits) == 0 {
		return ""
	}
	var out wire.Writer
	out.Byte(cursorFormatVersion)
	out.Int(q.SortColumn - KeyOrder)
	out.Bool(q.Descending)
	result.Hits[len(result.Hits)-1].Position.Encode(&out)
	return base64.RawURLEncoding.EncodeToString(out.Buffer)
}

func (q *Query) parseCursor(cursor string) error {
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	in := wire.NewReader(data)
	formatVersion, sortColumn, descending := in.Byte(), in.Int()+KeyOrder, in.Bool()
	q.After = &Position{}
	q.After.Decode(in)
	if err != nil || in.Finish() != nil || formatVersion != cursorFormatVersion {
		return errMalformedCursor
	}
	if sortColumn != q.SortColumn || descending != q.Descending {
		return errors.New(`"cursor": it comes from a search with a different "sort"`)
	}
	return nil
}

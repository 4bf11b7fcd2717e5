package change

import "slices"

// LaterColumnsOffset plus a column count, as the last of OmittedColumns, stands for each index from that count on.
// An earlier release ignores it, as the index of no column.
const LaterColumnsOffset = 1 << 20

// ExpandOmittedColumns replaces the element with LaterColumnsOffset by its indexes below columnCount.
func ExpandOmittedColumns(omitted []int, columnCount int) []int {
	last := len(omitted) - 1
	if last < 0 || omitted[last] < LaterColumnsOffset {
		return omitted
	}
	expanded := slices.Clip(omitted[:last])
	for index := omitted[last] - LaterColumnsOffset; index < columnCount; index++ {
		expanded = append(expanded, index)
	}
	return expanded
}

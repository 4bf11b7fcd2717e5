package failure

import "errors"

// rowSpecificEpoch marks an Unavailable of NewRowUnavailable. The clients of cluster version 3 expect it there, and
// would reject another code or field.
const rowSpecificEpoch = 1

// NewRowUnavailable returns an Unavailable that concerns only the request's own row, from a store that serves others.
func NewRowUnavailable(format string, args ...any) *Error {
	err := New(Unavailable, format, args...)
	err.Epoch = rowSpecificEpoch
	return err
}

// IsRowUnavailable reports whether err comes from NewRowUnavailable.
func IsRowUnavailable(err error) bool {
	coded, isCoded := errors.AsType[*Error](err)
	return isCoded && coded.Code == Unavailable && coded.Epoch == rowSpecificEpoch
}

// missingReferenceEpoch marks an Invalid of MarkMissingReference, as rowSpecificEpoch marks an Unavailable.
const missingReferenceEpoch = 1

// MarkMissingReference records that the Invalid err rejects a row for its reference to an absent row of the same table.
func MarkMissingReference(err error) {
	if coded, isCoded := errors.AsType[*Error](err); isCoded {
		coded.Epoch = missingReferenceEpoch
	}
}

// DescribeMissingReference returns the store's message if err has passed MarkMissingReference, and otherwise "".
func DescribeMissingReference(err error) string {
	if coded, isCoded := errors.AsType[*Error](err); isCoded && coded.Code == Invalid && coded.Epoch == missingReferenceEpoch {
		return coded.Message
	}
	return ""
}

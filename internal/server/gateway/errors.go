package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// apiError is the body of every error response.
type apiError struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"error"`
}

func (e *apiError) Error() string { return e.Message }

func newAPIError(status int, code, format string, args ...any) error {
	return &apiError{status: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

func newInvalidError(format string, args ...any) error {
	return newAPIError(http.StatusBadRequest, "invalid", format, args...)
}

// convertSchemaError returns the response for input that does not fit the schema.
func convertSchemaError(err error) error {
	if errors.Is(err, schema.ErrTooLarge) {
		return newAPIError(http.StatusRequestEntityTooLarge, "too_large", "%v", err)
	}
	return newInvalidError("%v", err)
}

func newUnavailableError(err error) error {
	return newAPIError(http.StatusServiceUnavailable, "unavailable", "%v", err)
}

// errorClasses is in order of precedence. 4xx and 503 promise that a write was not applied.
var errorClasses = []struct {
	class  error
	status int
	code   string
}{
	{client.ErrOutcomeUnknown, http.StatusGatewayTimeout, "outcome_unknown"},
	{client.ErrNotFound, http.StatusNotFound, "not_found"},
	{client.ErrPreconditionFailed, http.StatusPreconditionFailed, "precondition_failed"},
	{client.ErrTooLarge, http.StatusRequestEntityTooLarge, "too_large"},
	{client.ErrInvalid, http.StatusBadRequest, "invalid"},
	{client.ErrNotReady, http.StatusServiceUnavailable, "not_ready"},
	{client.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
	// These two concern the gateway's own credentials, not the caller's.
	{client.ErrUnauthenticated, http.StatusServiceUnavailable, "unavailable"},
	{client.ErrForbidden, http.StatusServiceUnavailable, "unavailable"},
}

func classifyError(err error) *apiError {
	if classified, isClassified := errors.AsType[*apiError](err); isClassified {
		return classified
	}
	for _, candidate := range errorClasses {
		if errors.Is(err, candidate.class) {
			return &apiError{status: candidate.status, Code: candidate.code, Message: err.Error()}
		}
	}
	return &apiError{status: http.StatusInternalServerError, Code: "internal", Message: err.Error()}
}

func (e *exchange) writeError(err error) {
	response := classifyError(err)
	e.writer.Header().Del("ETag")
	switch response.status {
	case http.StatusInternalServerError:
		e.gateway.options.Logger.Error("HTTP request failed", "method", e.request.Method, "path", e.request.URL.EscapedPath(), "error", err)
	case http.StatusServiceUnavailable:
		e.writer.Header().Set("Retry-After", "1")
	}
	_ = e.writeJSON(response.status, response) // two strings always encode
}

package httpapi

import (
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/bivane/fabric/client/protocol"
)

// query reads URL parameters and keeps the first error.
type query struct {
	values  url.Values
	failure *protocol.Error
}

// parseQuery records an error unless each parameter is one of names and is given once.
func parseQuery(rawQuery string, names []string) *query {
	values, err := url.ParseQuery(rawQuery)
	q := &query{values: values}
	if err != nil {
		q.recordError("the query is malformed: %v", err)
	}
	for name, given := range values {
		if !slices.Contains(names, name) {
			q.recordError("the parameter %.100q is unknown; this endpoint takes %q", name, names)
		} else if len(given) > 1 {
			q.recordError("the parameter %s is given %d times", name, len(given))
		}
	}
	return q
}

func (q *query) recordError(format string, arguments ...any) {
	if q.failure == nil {
		q.failure = protocol.NewError(protocol.CodeInvalidRequest, format, arguments...)
	}
}

func (q *query) getString(name string) (value string, found bool) {
	return strings.Clone(q.values.Get(name)), q.values.Has(name)
}

// getNumber returns nil if the parameter is absent.
func (q *query) getNumber(name string, minimum uint64) *uint64 {
	text, found := q.getString(name)
	if !found {
		return nil
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil || number < minimum {
		q.recordError("the parameter %s is %.32q; it must be an integer from %d to %d", name, text, minimum, uint64(math.MaxUint64))
	}
	return &number
}

// ParseBoolean returns false if values has no parameter name.
func ParseBoolean(values url.Values, name string) (bool, *protocol.Error) {
	parameters := &query{values: values}
	value := parameters.getBoolean(name, false)
	return value, parameters.failure
}

func (q *query) getBoolean(name string, defaultValue bool) bool {
	text, found := q.getString(name)
	if !found {
		return defaultValue
	}
	if text != "true" && text != "false" {
		q.recordError("the parameter %s is %.32q; it must be true or false", name, text)
	}
	return text == "true"
}

// getFence returns nil if the request has no fence.
func (q *query) getFence() *protocol.Fence {
	count, isRetry := q.getNumber("fence_count", 0), q.getBoolean("is_retry", false)
	if count != nil {
		return &protocol.Fence{Count: *count, IsRetry: isRetry}
	}
	if isRetry {
		q.recordError("the parameter is_retry requires fence_count")
	}
	return nil
}

// getOptionalString returns nil for a missing parameter.
func (q *query) getOptionalString(name string) *string {
	if value, isPresent := q.getString(name); isPresent {
		return &value
	}
	return nil
}

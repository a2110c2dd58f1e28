// Package protocol has the rules of y-websocket that need no document: the parameters of a handshake, the close codes
// and the pace of refusals, and the ownership and expiry of awareness states. Package format/yjs encodes its messages.
package protocol

import (
	"net/url"
	"slices"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/httpapi"
)

// misleadingParameters, in lower case and without separators, would ask for a restriction or a version
// that the connection does not have. Other unknown ones are for the application's proxies and logs.
var misleadingParameters = []string{"gc", "readonly", "atseq", "attime", "expectedseq", "historyid", "residency", "singleprovider"}

var separatorRemover = strings.NewReplacer("_", "", "-", "")

// Parameters is the query of a WebSocket handshake.
type Parameters struct {
	Token            string
	KeepsDeleted     bool
	IsSingleProvider bool
	// Residency is nil without that parameter.
	Residency *string
}

// ParseParameters ignores an unknown parameter, unless its name promises an effect.
func ParseParameters(rawQuery string) (parsed Parameters, failure *protocol.Error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return parsed, protocol.NewError(protocol.CodeInvalidRequest, "the query is malformed: %v", err)
	}
	for name, given := range values {
		isKnown := name == "token" || name == "gc" || name == "single_provider" || name == "residency"
		if isKnown && len(given) > 1 {
			return parsed, protocol.NewError(protocol.CodeInvalidRequest, "the parameter %s is given %d times", name, len(given))
		}
		if !isKnown && slices.Contains(misleadingParameters, strings.ToLower(separatorRemover.Replace(name))) {
			return parsed, protocol.NewError(protocol.CodeInvalidRequest, "the parameter %.32q has no effect; this endpoint takes token, gc, residency and single_provider", name)
		}
	}
	if parsed.Token = values.Get("token"); values.Has("residency") {
		parsed.Residency = new(values.Get("residency"))
	}
	if parsed.IsSingleProvider, failure = httpapi.ParseBoolean(values, "single_provider"); failure != nil {
		return parsed, failure
	}
	parsed.KeepsDeleted, failure = httpapi.ParseKeepsDeleted(values)
	return parsed, failure
}

package socket

import (
	"bytes"
	"regexp"
	"strings"
)

// net/http answers a path with an invalid escape by itself. y-websocket does not encode its room name and
// cannot read that answer, so it would reconnect for ever. Such a handshake must reach its handler, which
// refuses it with a close code.

// percentMask is valid in a path for net/http, and in no document ID.
const percentMask = "\xff"

var (
	roomPathPattern = regexp.MustCompile(`^GET /yjs/[^ ?]*[ ?]`)
	percentPattern  = regexp.MustCompile(`%([[:xdigit:]]{2})?`)
)

// maskStrayPercents changes the start of a connection in place. It has no effect on a TLS record.
func maskStrayPercents(input []byte) {
	if bytes.IndexByte(input, '%') < 0 {
		return
	}
	for _, match := range percentPattern.FindAllIndex(roomPathPattern.Find(input), -1) {
		if match[1] == match[0]+1 {
			input[match[0]] = percentMask[0]
		}
	}
}

// HasStrayPercent reports whether the path of a y-websocket handshake had an invalid escape.
func HasStrayPercent(path string) bool { return strings.Contains(path, percentMask) }

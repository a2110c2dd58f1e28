package routing

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestForwardWithoutProgressStopsTheNode(t *testing.T) {
	for name, test := range map[string]struct {
		received, forwarded *wire.Request
		isViolation         bool
	}{
		"newer record":      {&wire.Request{Epoch: 2}, &wire.Request{Epoch: 3, ForwardCount: 1}, false},
		"first relay":       {&wire.Request{Epoch: 2}, &wire.Request{Epoch: 2, ForwardCount: 1, Relayed: true}, false},
		"second relay":      {&wire.Request{Epoch: 2, Relayed: true}, &wire.Request{Epoch: 2, ForwardCount: 1, Relayed: true}, true},
		"unmarked relay":    {&wire.Request{Epoch: 2}, &wire.Request{Epoch: 2, ForwardCount: 1}, true},
		"older record":      {&wire.Request{Epoch: 2}, &wire.Request{Epoch: 1, ForwardCount: 1}, true},
		"uncounted forward": {&wire.Request{Epoch: 2}, &wire.Request{Epoch: 3}, true},
		"too many forwards": {&wire.Request{Epoch: 2}, &wire.Request{Epoch: 3, ForwardCount: MaxForwardCount + 1}, true},
	} {
		check := func() { assertProgress("notes", test.received, test.forwarded) }
		if test.isViolation {
			assert.Panics(t, check, name)
		} else {
			assert.NotPanics(t, check, name)
		}
	}
}

package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

func TestDocCompactKeepsDeletedContentOnlyOnRequest(t *testing.T) {
	startGateway(t, nil)
	for documentID, isKept := range map[string]bool{"true": true, "false": false} {
		captureOutput(t, string(yjstest.EncodeInsertion(1, 0, "secret")), "doc", "append", documentID)
		captureOutput(t, string(yjstest.EncodeDeletion(1, 0, 6)), "doc", "append", documentID)
		captureOutput(t, "", "doc", "compact", documentID, "--keep-deleted="+documentID)
		require.Equal(t, isKept, strings.Contains(captureOutput(t, "", "doc", "read", documentID, "--raw"), "secret"))
	}
}

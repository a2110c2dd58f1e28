package auth_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/security/auth"
)

func TestActionIsLoggedAtAnyLevel(t *testing.T) {
	var output strings.Builder
	logger := slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError})).With("node", "paris-1")
	auth.LogAction(logger, "drain", "olga", "site/london", "outcome", "done")
	require.Contains(t, output.String(), `msg="administrative action" node=paris-1 action=drain subject=olga target=site/london outcome=done`)
}

package generator

import (
	"crypto/ed25519"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/security/auth"
)

func TestOnlyAProbeWithItsOwnTenantLeavesTheSharedToken(t *testing.T) {
	g := &generator{job: &Job{Token: "shared", TokenKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, faults: &faultTracker{}}
	g.faults.probeTenants.Store("probed", nil)
	shared := &connection{pool: &connectionPool{generator: g}}
	token, err := shared.getToken(t.Context(), "other")
	require.NoError(t, err)
	require.Equal(t, "shared", token)

	token, err = shared.getToken(t.Context(), "probed")
	require.NoError(t, err)
	var claims auth.Claims
	_, _, err = jwt.NewParser().ParseUnverified(token, &claims)
	require.NoError(t, err)
	require.Equal(t, new("probed"), claims.Document)
	require.Empty(t, claims.Subject, "a subject would replace the document as the tenant")
}

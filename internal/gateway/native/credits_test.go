package native

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdatesBeyondTheCreditsAreRefusedWithoutStoppingOtherRequests(t *testing.T) {
	var credits requestCredits
	require.Nil(t, credits.take(2*maxUpdateBytes), "one update may have any size")
	require.Positive(t, credits.take(1).GetRetryAfterMs())
	require.Nil(t, credits.take(0))
	credits.release(2 * maxUpdateBytes)
	require.Nil(t, credits.take(maxUpdateBytes/2))
	require.Nil(t, credits.take(maxUpdateBytes/2))
	require.NotNil(t, credits.take(1))
}

package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortSiteListKeepsKnownSites(t *testing.T) {
	a, b, c := Site{Name: "a"}, Site{Name: "b"}, Site{Name: "c"}
	require.Equal(t, []Site{b, a, c}, mergeSites([]Site{b}, []Site{a, b, c}))
	require.Equal(t, []Site{c, b}, mergeSites([]Site{c, b}, []Site{a, b}))
}

package standby_test

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/internal/standby"
)

type vectors struct {
	SiteChoices []struct {
		Name                                 string
		Domains                              []string
		UnusableIndexes                      []int
		CurrentIndex, FailureCount, Expected int
	}
	Takeovers []struct {
		Name string
		standby.Situation
		ExpectedDelayMs *float64
	}
}

func readVectors(t *testing.T) (read vectors) {
	encoded, err := os.ReadFile("testdata/rules.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &read))
	require.NotEmpty(t, read.SiteChoices)
	require.NotEmpty(t, read.Takeovers)
	return read
}

func TestSiteChoiceMatchesTheVectors(t *testing.T) {
	for _, vector := range readVectors(t).SiteChoices {
		var sites []standby.Site
		for index, domain := range vector.Domains {
			sites = append(sites, standby.Site{FailureDomain: domain, IsUsable: !slices.Contains(vector.UnusableIndexes, index)})
		}
		assert.Equal(t, vector.Expected, standby.ChooseSite(sites, vector.CurrentIndex, vector.FailureCount), vector.Name)
	}
}

func TestTakeoverMatchesTheVectors(t *testing.T) {
	for _, vector := range readVectors(t).Takeovers {
		if delayMs, isDue := standby.ComputeTakeoverDelay(vector.Situation); isDue {
			assert.Equal(t, vector.ExpectedDelayMs, &delayMs, vector.Name)
		} else {
			assert.Nil(t, vector.ExpectedDelayMs, vector.Name)
		}
	}
}

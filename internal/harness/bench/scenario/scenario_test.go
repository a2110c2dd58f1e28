package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const minimal = "name = 'test'\n[[documents]]\nname = 'teams'\ncount = 10\n"

func TestOmittedKeysGetDefaultsAndZerosStay(t *testing.T) {
	s, err := Parse([]byte(minimal + "[[documents]]\nname = 'flat'\ncount = 1\nzipf = 0\n[[faults]]\nkind = 'pause'\n[topology]\njitter = 0"))
	require.NoError(t, err)
	require.Equal(t, 20*time.Second, s.Warmup.Duration)
	require.Equal(t, []float64{0.9, 0, 0}, []float64{s.Documents[0].Zipf, s.Documents[1].Zipf, s.Topology.Jitter})
	require.Equal(t, Range[int]{0, 0}, s.Documents[0].Viewers)
	require.Equal(t, Range[float64]{2, 10}, s.Topology.AccessRTTMs)
	require.Equal(t, ScopeSite, s.Faults[0].Scope)
}

func TestErrorsNameTheKey(t *testing.T) {
	for addition, expected := range map[string]string{
		"editers = [1, 2]":                              `line 5: unknown key "documents.editers"`,
		"[topology]\nsites = 3":                         `unknown key "topology.sites"`,
		"Zipf = 0":                                      `unknown key "documents.Zipf"`,
		"[Topology]\nedge_sites = 5":                    `unknown key "Topology"`,
		"editors = [5, 2]":                              "documents[0].editors is [5 2]",
		"editors = 3":                                   `line 5, "editors = 3"`,
		"turn = '5 minutes'":                            `line 5, "turn = '5 minutes'"`,
		"turn = 5":                                      `"5" is not a duration`,
		"zipf = nan":                                    "documents[0].zipf is NaN",
		"locations = ['region:mars']":                   "documents[0].locations is invalid",
		"read_from = 'busiest'":                         "documents[0].read_from is invalid",
		"[[documents]]\nname = 'teams'":                 "documents[1].count is required",
		"[[moves]]\ndocuments = 'teams'":                "moves[0].count is required",
		"[[moves]]\ndocuments = 'x'\ncount = 1":         `moves[0].documents is "x"`,
		"[[faults]]\nkind = 'flood'":                    `faults[0].kind is "flood"`,
		"[[faults]]\nkind = 'crash'\nage = '1s'":        "faults[0].age applies to the kinds [rollback]",
		"[[faults]]\nkind = 'crash'\nrepeat = 2":        "faults[0].every is required",
		"[[faults]]\nkind = 'crash'\ntarget = 'near:1'": "faults[0].target is invalid",
		"[[expect]]\nkey = 'sites'":                     "expect[0].max or min is required",
	} {
		_, err := Parse([]byte(minimal + addition))
		require.ErrorContains(t, err, expected)
	}
}

func TestLoadAcceptsWindowsTextAndResolvesPaths(t *testing.T) {
	path := filepath.Join(t.TempDir(), "test.toml")
	content := "\ufeff" + strings.ReplaceAll(minimal+"[topology]\nsites_file = 'map/sites.csv'\n", "\n", "\r\n")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	s, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(path), "map", "sites.csv"), s.Topology.SitesFile)
}

func TestScaleFactors(t *testing.T) {
	s, err := Parse([]byte(minimal + "edits_per_second = 100\nreads_per_second = 100\n[[moves]]\ndocuments = 'teams'\ncount = 500"))
	require.NoError(t, err)
	s.Scale(0.01)
	s.ScaleEditRates(3)
	group := s.Documents[0]
	require.Equal(t, []int{1, 5}, []int{group.Count, s.Moves[0].Count})
	require.Equal(t, []float64{3, 1, 30}, []float64{group.EditsPerSecond, group.ReadsPerSecond, group.MaxEditorRate})
}

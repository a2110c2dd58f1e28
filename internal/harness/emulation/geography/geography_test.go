package geography

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const twoSites = "name,kind,region,failure_domain,latitude,longitude,weight\n" +
	"paris,edge,europe,paris,48.86,2.35,1.5\nlondon,core,europe,london,51.51,-0.13,0\n"

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input.csv")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestDistanceModel(t *testing.T) {
	world := NewMap([]Site{{}, {Point: Point{Longitude: 90}}})
	require.InDelta(t, 1+0.017*10007.5, world.RTT(0, 1).Seconds()*1000, 0.01)
	require.Zero(t, world.RTT(1, 1))
	start := Point{Latitude: 60, Longitude: 179.9}
	require.True(t, start.Displace(300, 1).IsValid())
	require.InDelta(t, 300, DistanceKm(start, start.Displace(300, 1)), 1e-6)
}

func TestSitesFileVariantsAreEquivalent(t *testing.T) {
	expected, err := Load(writeFile(t, twoSites), "")
	require.NoError(t, err)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(twoSites)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"byte order mark": "\ufeff" + twoSites,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(twoSites, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(twoSites, "\n", "\r"),
		"decimal comma":   "sep=;\n" + strings.NewReplacer(",", ";", ".", ",").Replace(twoSites),
		"title row":       "Sites, 2027\n" + twoSites,
		"minus sign":      strings.ReplaceAll(twoSites, "-", "\u2212"),
		"tabs":            strings.ReplaceAll(twoSites, ",", "\t"),
		"padding":         "# sites\n\n" + strings.ReplaceAll(twoSites, ",", " , ") + ",,,\n",
	} {
		actual, err := Load(writeFile(t, content), "")
		require.NoError(t, err, name)
		require.Equal(t, expected.Sites, actual.Sites, name)
	}
}

func TestSitesFileErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"weight", "mass", `no column "weight"`},
		{"48.86", "NaN", `line 2: latitude "NaN"`},
		{"48.86", "98", "out of range"},
		{"london,core", "paris,core", "already on line 2"},
		{"edge", "leaf", `kind "leaf"`},
		{"paris,edge", "p\xe4ris,edge", "not UTF-8"},
		{"1.5", "1,5", "line 2 has 8 cells"},
	} {
		_, err := Load(writeFile(t, strings.Replace(twoSites, test.original, test.replacement, 1)), "")
		require.ErrorContains(t, err, test.expected)
	}
}

func TestRTTFileReplacesDistanceModel(t *testing.T) {
	sitesFile := writeFile(t, twoSites)
	for _, matrix := range []string{
		",london,rome,paris\nlondon,0,1,30\nrome,1,0,1\nparis,50,1,0\n",
		"london,paris,name\n30,0,paris\n0,50,london\n",
		"paris,london\n0,30\n50,0\n",
		"0,30\n50,0\n",
	} {
		world, err := Load(sitesFile, writeFile(t, matrix))
		require.NoError(t, err)
		require.Equal(t, 40*time.Millisecond, world.SelectSites([]int{1, 0}).RTT(0, 1))
	}
	_, err := Load(sitesFile, writeFile(t, ",paris\nparis,0\n"))
	require.ErrorContains(t, err, `no column for site "london"`)
}

func TestSampleIsSeededAndCoversRegions(t *testing.T) {
	world := LoadBuiltIn()
	for _, edgeCount := range []int{6, 40, 1000} {
		options := SampleOptions{EdgeSites: edgeCount, CoreSites: 2, Seed: 7}
		sample, err := world.Sample(options)
		require.NoError(t, err)
		repeated, _ := world.Sample(options)
		require.Equal(t, sample, repeated)
		names, regions := map[string]bool{}, map[string]bool{}
		for _, site := range sample.Sites[2:] {
			names[site.Name], regions[site.Region] = true, true
		}
		require.Len(t, names, edgeCount)
		require.Len(t, regions, len(Regions))
	}
}

func TestDefaultDevelopmentSites(t *testing.T) {
	world, err := LoadBuiltIn().SelectDevelopmentSites(DefaultDevelopmentSiteCount)
	require.NoError(t, err)
	require.Equal(t, 12, world.CountFailureDomains())
	siteCounts := map[string]int{}
	for _, site := range world.Sites {
		siteCounts[site.Region]++
	}
	require.Equal(t, map[string]int{"europe": 4, "north-america": 4, "asia": 4}, siteCounts)
}

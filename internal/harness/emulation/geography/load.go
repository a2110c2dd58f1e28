package geography

import (
	_ "embed" // for the built-in map
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/format/table"
)

//go:embed sites.csv
var builtInSites []byte

var siteColumns = []string{"name", "kind", "region", "failure_domain", "latitude", "longitude", "weight"}

const maximumRTTMilliseconds = 60_000

// LoadBuiltIn returns the built-in map: about 100 cities and 3 core sites.
func LoadBuiltIn() *Map {
	sites, err := parseSites(builtInSites)
	if err != nil {
		panic(fmt.Sprintf("built-in map: %v", err))
	}
	return NewMap(sites)
}

// Load reads a map. An empty sitesFile selects the built-in map, and an empty rttFile the distance
// model.
func Load(sitesFile, rttFile string) (*Map, error) {
	world := LoadBuiltIn()
	if sitesFile != "" {
		content, err := os.ReadFile(sitesFile)
		if err != nil {
			return nil, fmt.Errorf("read sites file: %w", err)
		}
		sites, err := parseSites(content)
		if err != nil {
			return nil, fmt.Errorf("sites file %s: %w", sitesFile, err)
		}
		world = NewMap(sites)
	}
	if rttFile != "" {
		content, err := os.ReadFile(rttFile)
		if err != nil {
			return nil, fmt.Errorf("read RTT file: %w", err)
		}
		if world.measured, err = parseMeasurements(content, world.Sites); err != nil {
			return nil, fmt.Errorf("RTT file %s: %w", rttFile, err)
		}
	}
	return world, nil
}

func parseSites(content []byte) ([]Site, error) {
	rows, err := table.Parse(content)
	if err != nil {
		return nil, err
	}
	rows = rows[max(0, slices.IndexFunc(rows, isSiteHeader)):] // Title rows may precede the header.
	columns := map[string]int{}
	for index, title := range rows[0].Cells {
		title = strings.ReplaceAll(strings.ToLower(title), " ", "_")
		if _, exists := columns[title]; exists && slices.Contains(siteColumns, title) {
			return nil, fmt.Errorf("the header has the column %q twice", title)
		}
		columns[title] = index
	}
	for _, title := range siteColumns {
		if _, exists := columns[title]; !exists {
			return nil, fmt.Errorf("the header has no column %q; expected %s", title, strings.Join(siteColumns, ","))
		}
	}
	var sites []Site
	lines := map[string]int{}
	for _, record := range rows[1:] {
		if len(record.Cells) > len(rows[0].Cells) {
			return nil, fmt.Errorf("line %d has %d cells, but the header has %d", record.Line, len(record.Cells), len(rows[0].Cells))
		}
		site, err := parseSite(func(title string) string { return record.GetCell(columns[title]) })
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", record.Line, err)
		}
		if line, exists := lines[site.Name]; exists {
			return nil, fmt.Errorf("line %d: site %q is already on line %d", record.Line, site.Name, line)
		}
		lines[site.Name] = record.Line
		sites = append(sites, site)
	}
	if len(sites) == 0 {
		return nil, errors.New("the file has a header but no sites")
	}
	return sites, nil
}

func isSiteHeader(record table.Row) bool {
	return slices.ContainsFunc(record.Cells, func(cell string) bool { return strings.EqualFold(cell, "latitude") })
}

func parseSite(getCell func(title string) string) (Site, error) {
	for _, title := range siteColumns {
		if getCell(title) == "" {
			return Site{}, fmt.Errorf("%s is empty", title)
		}
	}
	kind := strings.ToLower(getCell("kind"))
	site := Site{
		Name:          getCell("name"),
		IsCore:        kind == "core",
		Region:        strings.ReplaceAll(strings.ToLower(getCell("region")), " ", "-"),
		FailureDomain: getCell("failure_domain"),
	}
	var latitudeErr, longitudeErr, weightErr error
	site.Latitude, latitudeErr = parseNumber("latitude", getCell("latitude"))
	site.Longitude, longitudeErr = parseNumber("longitude", getCell("longitude"))
	site.Weight, weightErr = parseNumber("weight", getCell("weight"))
	switch {
	case kind != "core" && kind != "edge":
		return site, fmt.Errorf("kind %q is neither core nor edge", kind)
	case !slices.Contains(Regions, site.Region):
		return site, fmt.Errorf("region %q is not one of %s", site.Region, strings.Join(Regions, ", "))
	case !site.IsValid():
		return site, fmt.Errorf("latitude %g or longitude %g is out of range", site.Latitude, site.Longitude)
	case site.Weight < 0:
		return site, fmt.Errorf("weight %g is negative", site.Weight)
	}
	return site, errors.Join(latitudeErr, longitudeErr, weightErr)
}

// parseMeasurements reads a square matrix of milliseconds and averages its two directions.
func parseMeasurements(content []byte, sites []Site) (*measurements, error) {
	rows, err := table.Parse(content)
	if err != nil {
		return nil, err
	}
	siteRows, columns, err := locateSites(rows, sites)
	if err != nil {
		return nil, err
	}
	result := &measurements{}
	for _, site := range sites {
		result.rtts = append(result.rtts, make([]time.Duration, len(sites)))
		result.points = append(result.points, site.Point)
	}
	for from, record := range siteRows {
		for to, column := range columns {
			if from == to {
				continue
			}
			milliseconds, err := parseNumber("RTT", record.GetCell(column))
			if err == nil && (milliseconds < 0 || milliseconds > maximumRTTMilliseconds) {
				err = fmt.Errorf("RTT %g is not between 0 and %d ms", milliseconds, maximumRTTMilliseconds)
			}
			if err != nil {
				return nil, fmt.Errorf("line %d, from %s to %s: %w", record.Line, sites[from].Name, sites[to].Name, err)
			}
			half := time.Duration(milliseconds * float64(time.Millisecond) / 2)
			result.rtts[from][to] += half
			result.rtts[to][from] += half
		}
	}
	return result, nil
}

// locateSites returns the row and the column of each site. The matrix has site names in its first
// row, and optionally in one column; without any names it follows the order of sites.
func locateSites(rows []table.Row, sites []Site) (siteRows []table.Row, columns []int, err error) {
	header := rows[0].Cells
	if _, err := parseNumber("RTT", header[len(header)-1]); err == nil && len(rows) == len(sites) {
		return rows, NewMap(sites).cities, nil
	}
	if len(rows) == 1 {
		return nil, nil, errors.New("the file has a header but no rows")
	}
	nameColumn, hasRowNames := findNameColumn(rows[1:], sites[0].Name)
	for _, site := range sites {
		column := slices.Index(header, site.Name)
		if column < 0 {
			return nil, nil, fmt.Errorf("the header has no column for site %q; use the sites file that belongs to it", site.Name)
		}
		rowIndex := column
		if hasRowNames {
			rowIndex = slices.IndexFunc(rows[1:], func(record table.Row) bool { return record.GetCell(nameColumn) == site.Name })
		}
		if rowIndex < 0 || rowIndex >= len(rows)-1 {
			return nil, nil, fmt.Errorf("there is no row for site %q", site.Name)
		}
		siteRows, columns = append(siteRows, rows[1+rowIndex]), append(columns, column)
	}
	return siteRows, columns, nil
}

// findNameColumn returns the column of records that holds siteName, or else the first if that is not numeric.
func findNameColumn(records []table.Row, siteName string) (column int, found bool) {
	for _, record := range records {
		if column := slices.Index(record.Cells, siteName); column >= 0 {
			return column, true
		}
	}
	_, err := parseNumber("RTT", records[len(records)-1].Cells[0])
	return 0, err != nil
}

var numberNormalizer = strings.NewReplacer(",", ".", "\u2212", "-")

// parseNumber parses a finite number with a decimal point or a decimal comma.
func parseNumber(name, cell string) (float64, error) {
	number, err := strconv.ParseFloat(numberNormalizer.Replace(cell), 64)
	if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return 0, fmt.Errorf("%s %q is not a finite number", name, cell)
	}
	return number, nil
}

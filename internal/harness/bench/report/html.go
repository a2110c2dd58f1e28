package report

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"os"
	"path/filepath"
	"slices"

	"github.com/bivane/fabric/internal/harness/bench/result"
	assets "github.com/bivane/fabric/web/report"
)

const maxMapFlows = 400

// page is the data of the HTML template.
type page struct {
	*Report
	Style                                    template.CSS
	Script                                   template.JS
	LatencyCharts, TimelineCharts, HopCharts []*chart
	LatencyRows, CostRows                    []NamedDistribution
	Map                                      mapData
}

// mapData is the input of the page's script.
type mapData struct {
	Sites []mapSite `json:"sites"`
	Flows []mapFlow `json:"flows"`
}

type mapSite struct {
	Name       string   `json:"name"`
	Latitude   float64  `json:"latitude"`
	Longitude  float64  `json:"longitude"`
	Arrivals   int      `json:"arrivals"`
	Departures int      `json:"departures"`
	Faults     []string `json:"faults"`
}

type mapFlow struct {
	From  int `json:"from"`
	To    int `json:"to"`
	Count int `json:"count"`
}

// WriteFiles writes report.json and report.html. The page compares the run with baselines.
func (r *Report) WriteFiles(outputDirectory string, baselines []*Report) error {
	pageTemplate, err := template.New("report").Parse(assets.Template)
	if err != nil {
		return err
	}
	var html bytes.Buffer
	encoded, err := json.MarshalIndent(r, "", " ")
	if err := errors.Join(err, pageTemplate.Execute(&html, r.buildPage(baselines))); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(outputDirectory, "report.json"), append(encoded, '\n'), 0o644),
		os.WriteFile(filepath.Join(outputDirectory, "report.html"), html.Bytes(), 0o644),
	)
}

func (r *Report) buildPage(baselines []*Report) page {
	latencyRows := r.ListDistributions()
	for _, baseline := range baselines {
		latencyRows = slices.Insert(latencyRows, 1, NamedDistribution{"ack_ms of " + baseline.Placement, baseline.AckMs})
	}
	return page{
		Report: r, Style: template.CSS(assets.Style), Script: template.JS(assets.Script),
		LatencyCharts: buildLatencyCharts(r, baselines), TimelineCharts: buildTimelineCharts(r), HopCharts: buildHopCharts(r),
		LatencyRows: latencyRows, CostRows: r.listCostDistributions(), Map: buildMapData(r.source),
	}
}

func buildMapData(run *result.Result) mapData {
	sites := run.Setup.Sites
	data := mapData{Flows: []mapFlow{}}
	for _, site := range sites {
		data.Sites = append(data.Sites, mapSite{Name: site.Name, Latitude: site.Latitude, Longitude: site.Longitude})
	}
	for from := range sites {
		for _, injection := range run.Setup.Injections {
			if injection.HitsSite(from) {
				data.Sites[from].Faults = append(data.Sites[from].Faults, fmt.Sprintf("%s at %v", injection.Kind, injection.Start))
			}
		}
		for to := range sites {
			if count := run.Measurements.MoveCounts[sites[from].Name][sites[to].Name]; count > 0 {
				data.Sites[from].Departures += count
				data.Sites[to].Arrivals += count
				data.Flows = append(data.Flows, mapFlow{from, to, count})
			}
		}
	}
	// Equal counts are ordered without regard to a site's position in the list, which is alphabetical.
	getTieBreaker := func(flow mapFlow) int { return (flow.From*7919 + flow.To*104729) % 1009 }
	slices.SortStableFunc(data.Flows, func(a, b mapFlow) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(getTieBreaker(a), getTieBreaker(b)))
	})
	data.Flows = data.Flows[:min(len(data.Flows), maxMapFlows)]
	return data
}

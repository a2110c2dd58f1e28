package result

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

const (
	// FileName is the file in a run's output directory that holds its Result.
	FileName      = "measurements.json.gz"
	formatVersion = 1
)

// Setup is what all hosts of a run have in common.
type Setup struct {
	Scenario        scenario.Scenario
	Disk, Placement string
	HostCount       int
	HostLayout      workload.HostLayout
	Sites           []geography.Site
	Injections      []faults.Injection
}

// Result is the outcome of a run on one or more of its hosts.
type Result struct {
	FormatVersion int
	Setup         Setup
	// Origin is the end of warmup.
	Origin      time.Time
	HostIndexes []int
	// HostRTTsMs holds, for each of HostIndexes, the least RTT to another host.
	HostRTTsMs   []float64
	Measurements Measurements
}

// Write stores the result in directory.
func (r *Result) Write(directory string) error {
	r.FormatVersion = formatVersion
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	if err := errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close()); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, FileName), buffer.Bytes(), 0o644)
}

// Read loads the result that Write stored in directory.
func Read(directory string) (*Result, error) {
	path := filepath.Join(directory, FileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not the output directory of a finished run: %w", directory, err)
	}
	result := &Result{}
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(result)
	}
	if err == nil && result.FormatVersion != formatVersion {
		err = fmt.Errorf("the format version is %d, expected %d", result.FormatVersion, formatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return result, nil
}

// Merge adds the result of other hosts of the same run.
func (r *Result) Merge(other *Result) error {
	if !reflect.DeepEqual(r.Setup.removePaths(), other.Setup.removePaths()) || !r.Origin.Equal(other.Origin) {
		return errors.New("it is from another run: the scenario, flags or start time differ")
	}
	for _, index := range other.HostIndexes {
		if slices.Contains(r.HostIndexes, index) {
			return fmt.Errorf("host %d is given twice", index)
		}
	}
	r.HostIndexes = append(r.HostIndexes, other.HostIndexes...)
	r.HostRTTsMs = append(r.HostRTTsMs, other.HostRTTsMs...)
	r.Measurements.Merge(&other.Measurements)
	return nil
}

// removePaths returns the setup without the paths of its input files, which may differ between hosts.
func (s Setup) removePaths() Setup {
	s.Scenario.Topology.SitesFile, s.Scenario.Topology.RTTFile = "", ""
	return s
}

// ListMissingHosts returns the indexes of the run's hosts that the result does not include.
func (r *Result) ListMissingHosts() []int {
	var missing []int
	for index := range r.Setup.HostCount {
		if !slices.Contains(r.HostIndexes, index) {
			missing = append(missing, index)
		}
	}
	return missing
}

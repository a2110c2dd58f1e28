package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// defaultValues holds the value of each omitted key that is not zero. A table's values apply to
// each element of the array of that name.
const defaultValues = `
seed = 1
warmup = "20s"
duration = "120s"
probe_tenant = "shared"

[topology]
edge_sites = 300
core_sites = 3
nodes_per_site = [6, 10]
access_rtt_ms = [2, 10]
jitter = 0.05
congestion_control = "requested"
node_mbit = 200
sessions_per_connection = 1

[[documents]]
zipf = 0.9
max_editor_rate = 10
editors = [2, 5]
viewers = [0, 0]
edit_bytes = [20, 200]
initial_bytes = [1000, 100000]
read_from = "editors"
locations = ["any"]
spread_km = 50
created_at = "editors"
tabs = [1, 1]
bot_rate = 1
background_at = "editors"
seed_at = "editors"
protocol = "native"
paste_bytes = [10000, 1000000]

[[moves]]
over = "60s"
to = "any"
distance_km = [0, 20000]
mode = "travel"
old_sessions = "closed"
repeat = 1

[[faults]]
at = "30s"
duration = "20s"
target = "any"
scope = "site"
count = 1
repeat = 1
peers = "any"
peer_fraction = 1
delay_ms = 100
offset = "1h"
age = "10s"
`

type table = map[string]any

// faultKindsByKey lists the keys that only some kinds of fault take.
var faultKindsByKey = map[string][]FaultKind{
	"clients":       {Isolate},
	"one_way":       {Isolate},
	"wan_only":      {Isolate, Slow},
	"flap":          {Isolate, Slow, SlowDisk},
	"peers":         {Isolate, Slow},
	"peer_fraction": {Isolate, Slow},
	"delay_ms":      {Slow, SlowDisk},
	"offset":        {ClockSkew},
	"age":           {Rollback},
	"declare_lost":  {Destroy},
}

// Load reads and validates a scenario file. Paths in the result are absolute.
func Load(path string) (*Scenario, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	for _, file := range []*string{&scenario.Topology.SitesFile, &scenario.Topology.RTTFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(directory, *file)
		}
	}
	return scenario, err
}

// Parse decodes and validates the content of a scenario file.
func Parse(content []byte) (*Scenario, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	// The first pass, without defaults, gives errors the line numbers of the user's file.
	if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&Scenario{}); err != nil {
		return nil, describeDecodeError(err, content)
	}
	values, defaults := table{}, table{}
	if err := errors.Join(toml.Unmarshal(content, &values), toml.Unmarshal([]byte(defaultValues), &defaults)); err != nil {
		return nil, err
	}
	if err := errors.Join(checkKeyCase(values, ""), checkExplicitKeys(values)); err != nil {
		return nil, err
	}
	applyDefaults(values, defaults)
	if content, err = toml.Marshal(values); err != nil {
		return nil, err
	}
	scenario := &Scenario{}
	if err := toml.Unmarshal(content, scenario); err != nil {
		return nil, err
	}
	return scenario, scenario.Validate()
}

func describeDecodeError(err error, content []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var problems []error
		for _, problem := range unknown.Errors {
			line, _ := problem.Position()
			problems = append(problems, fmt.Errorf("line %d: unknown key %q", line, strings.Join(problem.Key(), ".")))
		}
		return errors.Join(problems...)
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		lines := bytes.Split(content, []byte("\n"))
		if line, _ := invalid.Position(); line >= 1 && line <= len(lines) {
			return fmt.Errorf("line %d, %q: %w", line, bytes.TrimSpace(lines[line-1]), err)
		}
	}
	return err
}

// getTables returns value if it is a table, or its elements if it is an array of tables.
func getTables(value any) []table {
	if single, isTable := value.(table); isTable {
		return []table{single}
	}
	elements, _ := value.([]any)
	var tables []table
	for _, element := range elements {
		if element, isTable := element.(table); isTable {
			tables = append(tables, element)
		}
	}
	return tables
}

// checkKeyCase refuses keys with an upper-case letter. The decoder ignores case, but applyDefaults does
// not, so the default would replace such a key's value.
func checkKeyCase(values table, prefix string) error {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if key != strings.ToLower(key) {
			return fmt.Errorf("unknown key %q; keys are in lower case", prefix+key)
		}
		for _, nested := range getTables(values[key]) {
			if err := checkKeyCase(nested, prefix+key+"."); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkExplicitKeys checks what depends on which keys the file itself has.
func checkExplicitKeys(values table) error {
	for _, name := range []string{"documents", "moves", "faults", "expect"} {
		if _, isTable := values[name].(table); isTable {
			return fmt.Errorf("%s is an array of tables: write [[%s]]", name, name)
		}
	}
	for index, move := range getTables(values["moves"]) {
		if move["count"] == nil {
			return fmt.Errorf("moves[%d].count is required", index)
		}
	}
	for index, fault := range getTables(values["faults"]) {
		kind, _ := fault["kind"].(string)
		for _, key := range slices.Sorted(maps.Keys(fault)) {
			if kinds := faultKindsByKey[key]; kinds != nil && !slices.Contains(kinds, FaultKind(kind)) {
				return fmt.Errorf("faults[%d].%s applies to the kinds %v, not to %q", index, key, kinds, kind)
			}
		}
	}
	return nil
}

func applyDefaults(values, defaults table) {
	for key, defaultValue := range defaults {
		nestedDefaults := getTables(defaultValue)
		_, isSingleTable := defaultValue.(table)
		if values[key] == nil && (nestedDefaults == nil || isSingleTable) {
			values[key] = defaultValue
		} else if nestedDefaults != nil {
			for _, nested := range getTables(values[key]) {
				applyDefaults(nested, nestedDefaults[0])
			}
		}
	}
}

package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/checker"
)

var (
	errMissingKey        = errors.New("the report has no such key")
	errNotNumber         = errors.New("the value is not a number")
	errEmptyDistribution = errors.New("the distribution is empty")
)

// Verdict is the outcome of one [[expect]].
type Verdict struct {
	scenario.Expectation
	Value  Number `json:"value"`
	Passed bool   `json:"passed"`
	// Error says why the key has no value.
	Error string `json:"error,omitempty"`
}

// String describes the value and its bounds.
func (v Verdict) String() string {
	var bounds []string
	if v.Min != nil {
		bounds = append(bounds, "at least "+strconv.FormatFloat(*v.Min, 'f', -1, 64))
	}
	if v.Max != nil {
		bounds = append(bounds, "at most "+strconv.FormatFloat(*v.Max, 'f', -1, 64))
	}
	if v.Error != "" {
		return fmt.Sprintf("%s: %s", v.Key, v.Error)
	}
	return fmt.Sprintf("%s is %v, expected %s", v.Key, v.Value, strings.Join(bounds, " and "))
}

// evaluateExpectations checks the bounds against the report's JSON form, which is what readers see.
func (r *Report) evaluateExpectations(expectations []scenario.Expectation) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var tree any
	if err := json.Unmarshal(encoded, &tree); err != nil {
		return err
	}
	for _, expectation := range expectations {
		value, err := findNumber(tree, strings.NewReplacer("[", ".", "]", "").Replace(expectation.Key))
		verdict := Verdict{Expectation: expectation, Value: Number(value)}
		if err != nil {
			verdict.Error = err.Error()
		} else {
			verdict.Passed = (expectation.Min == nil || value >= *expectation.Min) && (expectation.Max == nil || value <= *expectation.Max)
		}
		r.Expectations = append(r.Expectations, verdict)
	}
	return nil
}

// findNumber follows a dotted path of object keys, which may contain dots, and array indexes.
func findNumber(tree any, path string) (float64, error) {
	if path == "" {
		return convertToNumber(tree)
	}
	switch tree := tree.(type) {
	case []any:
		first, rest, _ := strings.Cut(path, ".")
		if index, err := strconv.Atoi(first); err == nil && index >= 0 && index < len(tree) {
			return findNumber(tree[index], rest)
		}
	case map[string]any:
		if _, isDistribution := tree["p999"]; isDistribution && tree["count"] == 0.0 {
			return 0, errEmptyDistribution
		}
		for end := len(path); end > 0; end = strings.LastIndexByte(path[:end], '.') {
			if child, exists := tree[path[:end]]; exists {
				return findNumber(child, strings.TrimPrefix(path[end:], "."))
			}
		}
	}
	return 0, errMissingKey
}

func convertToNumber(value any) (float64, error) {
	switch value := value.(type) {
	case nil:
		return math.Inf(1), nil
	case float64:
		return value, nil
	}
	return 0, errNotNumber
}

// ListProblems describes each reason for which the run failed.
func (r *Report) ListProblems() []string {
	var problems []string
	for _, kind := range checker.Kinds {
		if count := r.Violations[string(kind)]; count > 0 {
			problems = append(problems, fmt.Sprintf("violations.%s is %d", kind, count))
		}
	}
	problems = append(problems, r.Failures...)
	for _, verdict := range r.Expectations {
		if !verdict.Passed {
			problems = append(problems, verdict.String())
		}
	}
	return problems
}

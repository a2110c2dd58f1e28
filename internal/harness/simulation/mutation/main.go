// Command mutation measures the simulator's strength. It plants each bug of bugs.toml with
// `go build -overlay`, which changes no file, and reports which seeds and scripted tests find it.
//
//	go run ./internal/harness/simulation/mutation [-runs N] [-quick] [BUG...]
package main

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

//go:embed bugs.toml
var bugsFile []byte

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// bug replaces the only occurrence of Old in File.
type bug struct{ Name, File, Old, New string }

func main() {
	runCount := flag.Int("runs", 5000, "most seeds for each bug")
	isQuick := flag.Bool("quick", false, "stop at the first seed or test that finds each bug")
	flag.Parse()
	var listed struct{ Bugs []bug }
	if err := toml.Unmarshal(bugsFile, &listed); err != nil {
		log.Fatal(err)
	}
	var failures []error
	for _, planted := range listed.Bugs {
		if flag.NArg() == 0 || slices.Contains(flag.Args(), planted.Name) {
			if err := measureBug(planted, *runCount, *isQuick); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", planted.Name, err))
			}
		}
	}
	if err := errors.Join(failures...); err != nil {
		log.Fatal(err)
	}
}

func measureBug(planted bug, runCount int, isQuick bool) error {
	directory, err := os.MkdirTemp("", "bivane-mutation-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlay, err := writeOverlay(planted, directory)
	if err != nil {
		return err
	}
	binary := filepath.Join(directory, "bivane-bench")
	if output, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "./cmd/bivane-bench").CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	finding, err := findFirstViolation(binary, runCount)
	if err != nil {
		return err
	}
	var failedTests []string
	if finding == "" || !isQuick {
		failedTests = listFailedTests(planted, overlay, isQuick)
	}
	fmt.Printf("%s | %s | %s\n", planted.Name, finding, strings.Join(failedTests, " "))
	if finding == "" && len(failedTests) == 0 {
		return fmt.Errorf("neither %d seeds nor the scripted tests found the bug", runCount)
	}
	return nil
}

func writeOverlay(planted bug, directory string) (path string, err error) {
	source, err := os.ReadFile(planted.File)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), planted.Old); count != 1 {
		return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", planted.File, count, planted.Old)
	}
	mutated, path := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{planted.File: mutated}})
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600),
		os.WriteFile(mutated, []byte(strings.Replace(string(source), planted.Old, planted.New, 1)), 0o600))
}

// findFirstViolation returns the first failing seed and its kind of violation, or "".
func findFirstViolation(binary string, runCount int) (string, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	command := exec.CommandContext(ctx, binary, "simulate", "--runs", fmt.Sprint(runCount))
	output, err := command.StdoutPipe()
	if err != nil {
		return "", err
	}
	if err := command.Start(); err != nil {
		return "", err
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	if !strings.HasPrefix(line, "seed ") {
		return "", command.Wait()
	}
	cancel()
	_ = command.Wait() // It reports the cancellation.
	return strings.Join(strings.SplitN(line, ":", 3)[:2], ":"), nil
}

// listFailedTests leaves out the tests that fail without the bug too.
func listFailedTests(planted bug, overlay string, isQuick bool) []string {
	names := runTests(planted, "-overlay", overlay, fmt.Sprint("-failfast=", isQuick), "-skip", "FixedSeeds|SeedGives|Churn")
	if len(names) == 0 {
		return nil
	}
	unrelated := runTests(planted, "-run", "^("+strings.Join(names, "|")+")$")
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(unrelated, name) })
}

// runTests returns the names of the tests that fail.
func runTests(planted bug, flags ...string) (names []string) {
	packages := []string{
		"./internal/harness/simulation", "./internal/consensus/...", "./internal/node/fabric",
		"./internal/network/link", "./internal/network/membership", "./" + filepath.Dir(planted.File),
	}
	// A failure is the expected result.
	output, _ := exec.Command("go", slices.Concat([]string{"test"}, flags, packages)...).Output()
	for _, match := range failedTestPattern.FindAllStringSubmatch(string(output), -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return names
}

// Package docs_test checks the links of the manual.
package docs_test

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryDirectory = "../.."

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpanPattern    = regexp.MustCompile("`[^`]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\d_ -]`)
)

func readProse(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(data), "")
}

func listAnchors(prose string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchor := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(anchor, " ", "-"))
	}
	return anchors
}

// A journal entry describes the code at its time, so only the journal's index is checked.
func TestEveryLinkHasATarget(t *testing.T) {
	output, err := exec.Command("git", "-C", repositoryDirectory, "ls-files", "*.md", ":!journal/*/*").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "README.md")
	for _, page := range strings.Fields(string(output)) {
		path := filepath.Join(repositoryDirectory, page)
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, path), ""), -1) {
			link, err := url.Parse(match[1])
			require.NoError(t, err, page)
			if link.IsAbs() {
				continue
			}
			target := path
			if link.Path != "" {
				target = filepath.Join(filepath.Dir(path), link.Path)
			}
			if _, err := os.Stat(target); assert.NoError(t, err, page) && link.Fragment != "" {
				assert.Contains(t, listAnchors(readProse(t, target)), link.Fragment, "%s links to %s", page, link)
			}
		}
	}
}

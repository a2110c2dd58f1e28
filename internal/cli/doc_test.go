package cli_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/cli"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

func executeWithStreams(ctx context.Context, input string, output io.Writer, arguments ...string) error {
	root := cli.NewRootCommand()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(output)
	return root.ExecuteContext(ctx)
}

func captureOutput(t *testing.T, input string, arguments ...string) string {
	t.Helper()
	var output strings.Builder
	require.NoError(t, executeWithStreams(t.Context(), input, &output, arguments...))
	return output.String()
}

func requireCommandError(t *testing.T, expected, input string, arguments ...string) {
	t.Helper()
	require.ErrorContains(t, executeWithStreams(t.Context(), input, io.Discard, arguments...), expected)
}

func startGateway(t *testing.T, verifier *auth.Verifier) {
	t.Setenv("BIVANE_URL", gatewaytest.Start(t, gateway.Config{Service: servicetest.New(t), Verifier: verifier}).URL)
}

func TestDocCommands(t *testing.T) {
	startGateway(t, nil)
	requireCommandError(t, "not_found", "", "doc", "read", "a/b")
	require.JSONEq(t, `{"id": "a/b", "created": true}`, captureOutput(t, "", "doc", "create", "a/b", "--json"))
	for range 2 {
		require.Contains(t, captureOutput(t, "", "doc", "append", "a/b", "\x1b[2J", "--client-id=c", "--client-seq=1"), "seq 1,")
	}
	require.Equal(t, "1\t\"c\"\t\"\\x1b[2J\"\n", captureOutput(t, "", "doc", "read", "a/b"))
	requireCommandError(t, "expected_seq_mismatch", "", "doc", "append", "a/b", "x", "--expected-seq=0")
	requireCommandError(t, "4 MiB", strings.Repeat("x", 5<<20), "doc", "append", "a/b")

	lines := strings.Repeat("line\r\n", 10_000) + "unterminated"
	require.Equal(t, "appended 10001 edits\n", captureOutput(t, lines, "doc", "append", "a/b", "--lines"))
	captureOutput(t, "start", "doc", "snapshot", "a/b", "--seq=1")
	require.Equal(t, "start"+lines, captureOutput(t, "", "doc", "read", "a/b", "--raw"))
	require.JSONEq(t, `{"seq": 10002, "epoch": 1, "owner": "paris", "history_id": 1, "snapshot": null, "edits": [], "more": true}`,
		captureOutput(t, "", "doc", "read", "a/b", "--json", "--limit=0"))
	requireCommandError(t, "after 1 acknowledged lines: edit_too_large",
		"a\n"+strings.Repeat("x", 5<<20), "doc", "append", "a/b", "--lines")

	require.Contains(t, captureOutput(t, "", "doc", "move", "a/b", "tokyo"), "owner:     tokyo")
	require.Contains(t, captureOutput(t, "", "doc", "locate", "a/b", "--json"), `"failure_domain": "tokyo"`)
	captureOutput(t, "", "doc", "delete", "a/b")
	requireCommandError(t, "deleted", "", "doc", "tail", "a/b")
	requireCommandError(t, "unknown command", "", "doc", "remove")
}

func TestDocCommandsIgnoreNoInput(t *testing.T) {
	startGateway(t, nil)
	captureOutput(t, "", "doc", "append", "notes", "content")
	for arguments, expected := range map[string]string{
		"snapshot notes --seq=1":                           "--allow-empty",
		"snapshot notes x --seq=1 --history-id=7":          "history_changed",
		"append notes x --history-id=7":                    "history_changed",
		"tail notes --history-id=7":                        "history_changed",
		"append notes --file=":                             "must not be empty",
		"append notes x --client-id= --client-seq=1":       "must not be empty",
		"append notes x --expected-seq=0 --expected-seq=1": "another value",
		"delete notes --url=":                              "must not be empty",
	} {
		requireCommandError(t, expected, "", strings.Fields("doc "+arguments)...)
	}
	require.Equal(t, "content", captureOutput(t, "", "doc", "read", "notes", "--raw"))
	captureOutput(t, "", "doc", "snapshot", "notes", "--seq=1", "--allow-empty")
	require.Empty(t, captureOutput(t, "", "doc", "read", "notes", "--raw"))
}

func TestDocAppendPrintsTheJSONOfTheHTTPAPI(t *testing.T) {
	startGateway(t, nil)
	response, err := http.Post(os.Getenv("BIVANE_URL")+"/v1/docs/first/edits", "", strings.NewReader("x"))
	require.NoError(t, err)
	defer response.Body.Close()
	expected, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), captureOutput(t, "", "doc", "append", "second", "x", "--json"))
}

func TestDocTailFollowsUntilInterrupted(t *testing.T) {
	startGateway(t, nil)
	captureOutput(t, "", "doc", "append", "notes", "old")
	ctx, interrupt := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(executeWithStreams(ctx, "", writer, "doc", "tail", "notes", "--json")) }()
	lines := bufio.NewScanner(reader)
	require.True(t, lines.Scan())
	captureOutput(t, "", "doc", "append", "notes", "--client-id=c", "--client-seq=1")
	require.True(t, lines.Scan())
	require.JSONEq(t, `{"seq": 2, "client_id": "c", "client_seq": 1, "data": ""}`, lines.Text())
	interrupt()
	require.False(t, lines.Scan())
	require.NoError(t, lines.Err())
}

func TestDocReportsUnreachableNode(t *testing.T) {
	stopped := httptest.NewServer(nil)
	stopped.Close()
	requireCommandError(t, "connection refused", "", "doc", "read", "notes", "--url", stopped.URL)
	requireCommandError(t, "http://host:port", "", "doc", "read", "notes", "--url", strings.TrimPrefix(stopped.URL, "http://"))
}

func TestTokenCommandGrantsAccess(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "key")
	publicKeyFile := filepath.Join(t.TempDir(), "public")
	requireCommandError(t, "keygen", "", "token", "--key", keyFile, "--document=notes")
	captureOutput(t, "", "token", "keygen", "--key", keyFile, "--public-key", publicKeyFile)
	requireCommandError(t, "file exists", "", "token", "keygen", "--key", keyFile, "--public-key", publicKeyFile)
	requireCommandError(t, `"root" is not`, "", "token", "--key", keyFile, "--all", "--permissions=root")
	for _, scope := range []string{"--prefix=", "--all=false"} {
		requireCommandError(t, "use --all", "", "token", "--key", keyFile, scope, "--permissions=admin")
	}
	requireCommandError(t, "must not be empty", "", "token", "--key", keyFile, "--all", "--subject=")
	requireCommandError(t, "another value", "", "token", "--key", keyFile, "--document=a", "--document=b")
	verifier, err := auth.NewVerifier(auth.Config{KeyFiles: []string{publicKeyFile}})
	require.NoError(t, err)
	startGateway(t, verifier)

	requireCommandError(t, "token_missing", "", "doc", "create", "team/notes")
	t.Setenv("BIVANE_TOKEN", strings.TrimSpace(captureOutput(t, "", "token", "--key", keyFile, "--prefix=team/", "--permissions=write")))
	captureOutput(t, "", "doc", "append", "team/notes", "x")
	generatedID := strings.TrimSpace(captureOutput(t, "", "doc", "create", "--prefix=team/"))
	require.Contains(t, captureOutput(t, "", "doc", "create", generatedID), "already exists")
	requireCommandError(t, "has no use", "", "doc", "create", "--prefix=team/", "notes")
	requireCommandError(t, "permission_denied", "", "doc", "append", "notes", "x")
	requireCommandError(t, "permission_denied", "", "doc", "delete", "team/notes")

	botToken := captureOutput(t, "", "token", "--key", keyFile, "--all", "--placement=false")
	grant, failure := verifier.Authorize(strings.TrimSpace(botToken), "notes", auth.Read)
	require.Nil(t, failure)
	require.True(t, grant.IsBot())
}

func TestUsageErrorsNameWhatIsExpected(t *testing.T) {
	startGateway(t, nil)
	requireCommandError(t, "Usage: bivane doc read ID", "", "doc", "read")
	requireCommandError(t, "bivane site drain --help", "", "site", "drain", "paris", "--url=x")
	requireCommandError(t, "--timeout is 0s", "", "doc", "read", "notes", "--timeout=0")
	requireCommandError(t, "must have the form http://host:port", "", "status", "--admin-url=localhost:7402")
	requireCommandError(t, "not its admin port", "", "status", "--admin-url="+os.Getenv("BIVANE_URL"))
	require.Contains(t, captureOutput(t, "", "--version"), "bivane version")
}

package provision_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/node/provision"
	"github.com/bivane/fabric/internal/security/auth/authtest"
	"github.com/bivane/fabric/internal/security/pki"
)

const inventory = "node,site,host,failure_domain\na-1,a,a-1.example.net,\na-2,a,192.0.2.2,\nb-1,b,2001:db8::1 b.example.net,a\nc-1,c,c-1.example.net,\n"

// workspace is an operator's directory.
type workspace struct {
	t           *testing.T
	output      provision.Output
	credentials provision.Credentials
}

func newWorkspace(t *testing.T) *workspace {
	w := &workspace{t: t, output: provision.Output{Directory: t.TempDir()}}
	w.replaceAuthority()
	w.credentials.TokenKeyFile = authtest.NewIssuer(t).PublicKeyFile
	return w
}

func (w *workspace) replaceAuthority() {
	directory := w.t.TempDir()
	require.NoError(w.t, pki.CreateAuthority(directory))
	authority, err := pki.LoadAuthority(directory)
	require.NoError(w.t, err)
	w.credentials.Authority, w.credentials.AuthorityFile = authority, filepath.Join(directory, "ca.crt")
}

// provisionNodes returns the outcomes in the order of the rows, or the first refusal.
func (w *workspace) provisionNodes(content string, shared config.Values) string {
	machines, err := provision.ParseInventory([]byte(content), shared)
	if err != nil {
		return err.Error()
	}
	var outcomes []string
	for _, machine := range machines {
		if err := w.output.CheckChange(machine, w.credentials); err != nil {
			return err.Error()
		}
	}
	for _, machine := range machines {
		outcome, err := w.output.WriteMachine(machine, w.credentials)
		require.NoError(w.t, err)
		outcomes = append(outcomes, string(outcome))
	}
	return strings.Join(outcomes, " ")
}

func (w *workspace) loadConfig(name string) *config.Config {
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	config.AddFlags(flags)
	loaded, err := config.Load(filepath.Join(w.output.Directory, name, "node.toml"), flags)
	require.NoError(w.t, err)
	return loaded
}

func TestNodeGetsItsRowTheSharedSettingsAndSeedsInDifferentDomains(t *testing.T) {
	w := newWorkspace(t)
	content := strings.Replace(strings.Replace(inventory, "failure_domain", "failure_domain,memory_mb,peer_listen", 1), "b.example.net,a", "b.example.net,a,4096.0,:9000", 1)
	require.Equal(t, "created created created created", w.provisionNodes(content, config.Values{"memory_mb": int64(2048)}))
	require.Equal(t, 2048, w.loadConfig("a-1").MemoryMB)
	loaded := w.loadConfig("b-1")
	require.Equal(t, []any{4096, "a", "[2001:db8::1]:9000", []string{"a-1.example.net:7401", "c-1.example.net:7401"}},
		[]any{loaded.MemoryMB, loaded.FailureDomain, loaded.PeerAdvertise, loaded.Seeds})
	credentials, err := pki.LoadCredentials(loaded.CAFile, loaded.CertFile, loaded.KeyFile)
	require.NoError(t, err)
	require.Equal(t, []string{"b", "b-1"}, []string{credentials.Site(), credentials.Node()})
	require.Equal(t, []string{"b.example.net", "2001:db8::1"}, pki.ListHosts(credentials.PeerConfig().Certificates[0].Leaf))
	information, err := os.Stat(loaded.KeyFile)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), information.Mode())
}

func TestLaterRunChangesOnlyWhatDiffers(t *testing.T) {
	w := newWorkspace(t)
	w.provisionNodes(inventory, nil)
	spreadsheet := "\ufeffMachines\r\n\r\n Site ;Node;HOST;# rack;Failure domain\r\na;a-1;a-1.example.net;r7;\r\na;a-2;192.0.2.2\r\n" +
		"b;b-1;\"2001:db8::1, b.example.net\";;a\r\nc;c-1;c-1.example.net;;\r\n;;;;\r\n"
	require.Equal(t, "unchanged unchanged unchanged unchanged", w.provisionNodes(spreadsheet, nil))
	require.Equal(t, "unchanged renewed unchanged unchanged created",
		w.provisionNodes(strings.Replace(inventory, "192.0.2.2", "192.0.2.2 a-2.example.net", 1)+"c-2,c,c-2.example.net\n", nil))
	require.NoError(t, os.Remove(filepath.Join(w.output.Directory, "c-1", "node.key")))
	require.Equal(t, "unchanged renewed unchanged renewed", w.provisionNodes(inventory, nil))
	require.Equal(t, "reconfigured reconfigured reconfigured reconfigured", w.provisionNodes(inventory, config.Values{"replicas": int64(5)}))

	require.Contains(t, w.provisionNodes(strings.Replace(inventory, "c-1,c,", "c-1,d,", 1), nil), `node "c-1" has been at site "c"`)
	require.Contains(t, w.provisionNodes(strings.Replace(inventory, "b.example.net,a", "b.example.net,", 1), nil), `has had the failure_domain "a"`)
	w.replaceAuthority()
	require.Contains(t, w.provisionNodes(inventory, nil), "correct --ca-dir")
	w.output.RenewsAll = true
	require.Equal(t, "renewed renewed renewed renewed", w.provisionNodes(inventory, config.Values{"replicas": int64(5)}))
}

func TestInventoryThatTheClusterWouldRefuseIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		inventory + "A-1,d,d.example.net":          `line 6: node "a-1" is already on line 2`,
		inventory + "d-1,d,192.0.2.2":              "already has the address 192.0.2.2:7401",
		inventory + "a-3,A,d.example.net":          `site "A" is spelled "a" on line 2`,
		inventory + "b-2,b,d.example.net":          `failure_domain is "b", but site "b" has "a" on line 4`,
		inventory + "d-1,d,https://d.example.net":  "without a scheme or port",
		inventory + "../d,d,d.example.net":         "must not start with a dot",
		inventory + "d-1,d":                        "none may be empty",
		inventory + "d-1,d,d.example.net,,extra":   "column 5, which has no title",
		inventory + inventory:                      "line 6: the header is repeated",
		"node,site,host,failure_domian\na,a,a,b":   `the column "failure_domian" is no key`,
		"node,site,host,replicas\na,a,a,4":         "line 2: replicas: expected one of",
		"node,site,host,max_replicas\na,a,a,1.000": "expected an integer",
		"node,site\na,a":                           `no column "host"`,
	} {
		_, err := provision.ParseInventory([]byte(content), nil)
		require.ErrorContains(t, err, expected, content)
	}
}

func TestExampleInventoryIsValid(t *testing.T) {
	content, err := os.ReadFile("../../../deploy/inventory.csv")
	require.NoError(t, err)
	machines, err := provision.ParseInventory(content, nil)
	require.NoError(t, err)
	require.NoError(t, provision.CheckDomainCount(machines))
}

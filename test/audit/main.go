// Command audit records what clients send and receive while a cluster fails, and checks the record
// against the documented promises. Its own clients share only the generated protobuf types with the product.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/test/audit/check"
	"github.com/bivane/fabric/test/audit/faults"
	"github.com/bivane/fabric/test/audit/history"
	"github.com/bivane/fabric/test/audit/load"
)

// promisedTimeouts are those of P5, I10 and the change feed.
var promisedTimeouts = check.Timeouts{Recovery: 10 * time.Second, Response: 5 * time.Second, Feed: 30 * time.Second}

const defaultReplicaCount = 3

type options struct {
	load.Config
	timeouts   check.Timeouts
	output     io.Writer
	mustRevive bool
	hasTokens  bool
	// lostDomainCount is the most failure domains that the run destroys or removes.
	lostDomainCount int
	// archiveInterval, unless it is 0, is the nodes' setting. Documents are then restored from the archive.
	archiveInterval time.Duration
	// oldBinary, unless it is empty, starts the cluster, which is then upgraded to Binary.
	oldBinary string
}

func main() {
	o := &options{timeouts: promisedTimeouts, output: os.Stdout}
	o.FeedDelay = promisedTimeouts.Feed
	root := &cobra.Command{Use: "audit", Short: "Check the fabric's promises from the clients' side", SilenceUsage: true}
	root.PersistentFlags().Uint64Var(&o.Seed, "seed", 1, "seed of the load and the faults")
	root.PersistentFlags().Float64Var(&o.Scale, "scale", 1, "multiplier of the numbers of clients and documents")
	root.PersistentFlags().StringVar(&o.OutputDirectory, "out", "out/audit", "directory for the record")
	root.PersistentFlags().StringVar(&o.Binary, "binary", "bin/bivane", "the bivane executable")
	root.PersistentFlags().IntVar(&o.ReplicaCount, "replicas", defaultReplicaCount, "replicas of each document")
	root.PersistentFlags().StringSliceVar(&o.TypeScriptCommand, "typescript", nil,
		"command and arguments that run a driver in test/audit/typescript, separated by commas")
	root.AddCommand(newRunCommand(o), newLocalCommand(o), &cobra.Command{
		Use: "check RECORD", Short: "Check a saved record", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			events, err := history.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			return o.checkRecord(events)
		},
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRunCommand(o *options) *cobra.Command {
	command := &cobra.Command{
		Use: "run CLUSTER_FILE", Short: "Load and check a running cluster", Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&o.TokenFile, "token-file", "", "file with an admin token, read for each use")
	command.Flags().BoolVar(&o.HasArchive, "archive", false, "the cluster has an archive, so check the history of each document")
	duration := command.Flags().Duration("duration", time.Minute, "time from the start of the command to the end of the load")
	healTimes := command.Flags().Int64Slice("heal-at", nil,
		"Unix times in seconds, ascending, at which all faults have healed and none follows for 10 s")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		endAt := time.Now().Add(*duration)
		return o.auditCluster(arguments[0], func(reportHeal func(bool)) error {
			for index, seconds := range *healTimes {
				healAt := time.Unix(seconds, 0)
				if healAt.Before(time.Now()) || healAt.After(endAt) {
					return fmt.Errorf("--heal-at %d is not between the creation of the documents and the end of --duration", seconds)
				}
				time.Sleep(time.Until(healAt))
				reportHeal(index == len(*healTimes)-1)
			}
			time.Sleep(time.Until(endAt))
			return nil
		})
	}
	return command
}

func newLocalCommand(o *options) *cobra.Command {
	command := &cobra.Command{Use: "local [-- DEV_FLAGS]", Short: "Start bivane dev, inject faults under load, and check it"}
	var plan faults.Plan
	command.Flags().IntVar(&plan.RoundCount, "rounds", 4, "number of rounds of faults")
	command.Flags().DurationVar(&plan.RoundDuration, "round-duration", 20*time.Second, "duration of the faults of one round")
	command.Flags().IntVar(&plan.RemovalCount, "removals", 0, "number of rounds that remove a site")
	command.Flags().BoolVar(&plan.HasOverload, "overload", false, "give the nodes the smallest memory_mb, and throttle their CPU during the rounds")
	command.Flags().BoolVar(&plan.HasFullDisks, "full-disks", false, "fill disks during the rounds")
	command.Flags().BoolVar(&o.hasTokens, "tokens", false, "make the nodes require tokens, write as several subjects, and revoke some")
	command.Flags().DurationVar(&o.archiveInterval, "archive-interval", 0, "set the nodes' archive_interval, and restore from the archive after the load")
	command.Flags().BoolVar(&o.mustRevive, "revive", false, "after the rounds, destroy a majority of sites of some documents and revive them")
	command.Flags().StringVar(&o.oldBinary, "upgrade-from", "", "the previous release's executable, from which the cluster is upgraded during the rounds")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		plan.Seed = o.Seed
		return o.auditLocalCluster(arguments, plan)
	}
	return command
}

func (o *options) auditLocalCluster(devArguments []string, plan faults.Plan) error {
	if err := os.MkdirAll(o.OutputDirectory, 0o755); err != nil {
		return err
	}
	faultLog, err := os.Create(filepath.Join(o.OutputDirectory, "faults.log"))
	if err != nil {
		return err
	}
	defer faultLog.Close()
	if o.oldBinary != "" {
		plan.NewBinary, o.IsUpgrading = o.Binary, true
	}
	if o.archiveInterval != 0 {
		devArguments = append(devArguments, "--archive-interval", o.archiveInterval.String())
	}
	cluster, err := faults.StartCluster(cmp.Or(o.oldBinary, o.Binary), filepath.Join(o.OutputDirectory, "cluster"),
		append([]string{"--sites", "8", "--base-port", "0"}, devArguments...), log.New(faultLog, "", log.Lmicroseconds|log.LUTC))
	if err != nil {
		return err
	}
	defer cluster.Close()
	var nodeFlags []string
	if o.hasTokens {
		if nodeFlags, err = o.createTokens(cluster); err != nil {
			return err
		}
	}
	if o.ReplicaCount != defaultReplicaCount {
		nodeFlags = append(nodeFlags, "--replicas", strconv.Itoa(o.ReplicaCount))
	}
	if plan.HasOverload {
		nodeFlags = append(nodeFlags, "--memory-mb", "200", "--cache-mb", "8")
	}
	if nodeFlags != nil {
		if err := cluster.AddNodeFlags(nodeFlags); err != nil {
			return err
		}
	}
	// The previous release has no archive, and a revival undoes edits that the history has shown.
	o.IsRemoved, o.HasArchive = cluster.IsRemoved, o.oldBinary == "" && !o.mustRevive
	o.lostDomainCount = plan.RemovalCount
	if o.mustRevive {
		o.MajorityLoss = cluster
		o.lostDomainCount += o.ReplicaCount/2 + 1
	}
	return o.auditCluster(cluster.GetClusterFile(), func(reportHeal func(bool)) error { return cluster.InjectFaults(plan, reportHeal) })
}

// createTokens returns the flags that make the nodes require the tokens.
func (o *options) createTokens(cluster *faults.Cluster) ([]string, error) {
	nodeFlags, err := cluster.CreateTokenKey()
	signToken := func(subject string) string {
		token, signingErr := cluster.SignToken(subject)
		err = errors.Join(err, signingErr)
		return token
	}
	if !o.IsUpgrading {
		o.SignToken = cluster.SignToken
	}
	token := signToken("auditor")
	o.TokenFile, o.TokenWithoutSubject, o.TokenOfOtherSubject = filepath.Join(o.OutputDirectory, "audit.token"), signToken(""), signToken("other")
	return nodeFlags, errors.Join(err, os.WriteFile(o.TokenFile, []byte(token), 0o600))
}

func (o *options) auditCluster(clusterFile string, schedule load.Schedule) (err error) {
	if o.Nodes, err = readNodes(clusterFile); err != nil {
		return err
	}
	if err := os.MkdirAll(o.OutputDirectory, 0o755); err != nil {
		return err
	}
	o.ResidencyLabel = selectLabel(o.Nodes, o.ReplicaCount+o.lostDomainCount)
	if o.archiveInterval != 0 {
		directory, err := filepath.Abs(filepath.Dir(clusterFile))
		if err != nil {
			return err
		}
		o.ArchiveURLs, o.ArchiveDelay = map[string]string{"": "file://" + directory + "/archive"}, o.archiveInterval+o.timeouts.Recovery
		if o.ResidencyLabel != "" {
			o.ArchiveURLs[o.ResidencyLabel] = o.ArchiveURLs[""] + "-" + o.ResidencyLabel
		}
	}
	events, err := load.Run(o.Config, schedule)
	return errors.Join(err, history.WriteFile(filepath.Join(o.OutputDirectory, "record.jsonl"), events), o.checkRecord(events))
}

// selectLabel returns the first label that at least minDomainCount failure domains have, or "".
func selectLabel(nodes []load.Node, minDomainCount int) string {
	domains := map[string][]string{}
	for _, node := range nodes {
		for _, label := range node.Labels {
			if !slices.Contains(domains[label], node.FailureDomain) {
				domains[label] = append(domains[label], node.FailureDomain)
			}
			if len(domains[label]) >= minDomainCount {
				return label
			}
		}
	}
	return ""
}

func readNodes(clusterFile string) ([]load.Node, error) {
	content, err := os.ReadFile(clusterFile)
	if err != nil {
		return nil, err
	}
	var cluster struct{ Nodes []load.Node }
	if err := json.Unmarshal(content, &cluster); err != nil {
		return nil, fmt.Errorf("%s: %w", clusterFile, err)
	}
	if len(cluster.Nodes) == 0 {
		return nil, fmt.Errorf(`%s has no "nodes"`, clusterFile)
	}
	return cluster.Nodes, nil
}

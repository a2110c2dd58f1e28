package directory

import (
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
)

// MemberChooser picks the nodes of a new document, its owner first, and finds their boot IDs.
type MemberChooser func(group location.Group, done func([]*wire.Member, error))

// Directory is a node's client of the home shards.
type Directory struct {
	env           *host.Environment
	links         *link.Manager
	engine        *replication.Engine
	router        *routing.Router
	chooseMembers MemberChooser
	isRemoved     func(*wire.Node) bool

	dormantTimer *host.Timer
	// dormantGroups holds the IDs of the groups that were dormant at the last review.
	dormantGroups map[uint64]bool
	// publications holds the unsent updates of each home shard that has some, or a command in flight.
	publications map[string]*publication
	isQueued     map[*replication.Replica]bool
	// isDeferred holds the keys whose publication is a deferred step.
	isDeferred map[string]bool

	// comparisons is keyed by the key of a home shard.
	comparisons map[string]*comparisonQueue
	reporter    *reporter
}

// New returns a directory, which soon resolves the dormant replicas that the store holds. isRemoved reports whether
// an operator has removed a node.
func New(
	env *host.Environment, links *link.Manager, engine *replication.Engine, router *routing.Router,
	chooseMembers MemberChooser, isRemoved func(*wire.Node) bool,
) *Directory {
	d := &Directory{
		env: env, links: links, engine: engine, router: router, chooseMembers: chooseMembers, isRemoved: isRemoved,
		publications: map[string]*publication{}, isQueued: map[*replication.Replica]bool{},
		isDeferred: map[string]bool{}, comparisons: map[string]*comparisonQueue{},
	}
	d.reporter = &reporter{
		Directory: d, ledger: map[string]*wire.ClusterEntry{}, started: map[string]*wire.ClusterEntry{}, reportKey: reportKeyPrefix + env.Self.Name,
	}
	d.dormantTimer = env.Clock.AfterFunc(0, d.reviewDormant)
	return d
}

// PrepareCommand returns the command that the owner of the home shard with shardKey proposes for requested.
func (d *Directory) PrepareCommand(shardKey string, requested *wire.ShardCommand) *wire.ShardCommand {
	isFinalized := d.env.ClusterVersion.IsFinalized()
	command := &wire.ShardCommand{
		Create: requested.Create, Abort: requested.Abort, Replaced: requested.Replaced, IsSpeculative: requested.IsSpeculative,
		Updates: requested.Updates, UsesLineage: isFinalized && len(requested.Updates) > 0,
	}
	if isFinalized && (command.Create != nil || len(command.Updates) > 0) {
		command.TimeMs = max(1, d.env.Clock.AgreedTime().UnixMilli())
	}
	if isFinalized {
		command.Stop = requested.Stop
	}
	// After a complete revival, clients may have seen an ID free, so only its deletion may still be claimed.
	if revival := d.findRevival(shardKey); revival != nil && !IsRevivalIncomplete(revival) {
		command.Updates = nil
		for _, update := range requested.Updates {
			command.Updates = append(command.Updates, &wire.KeyedRecord{Key: update.Key, Record: update.Record, IsUpdateOnly: !update.Record.Configuration.Deleted})
		}
	}
	return command
}

// FindRegistered returns the record of key in this node's replica of its home shard, or nil.
func (d *Directory) FindRegistered(key string) (record *wire.Record) {
	if replica := d.engine.Load(location.HomeShardKey(key)); replica != nil {
		replica.TryRead(func() { record = replica.StateMachine().(*Shard).FindHint(key) })
	}
	return record
}

// ReadHomeShard reads the registered record of key, linearizably. It is nil if there is none. For
// the key of a home shard, it is the record that the shard's owner confirms.
func (d *Directory) ReadHomeShard(key string, done func(*wire.Record, *wire.Error)) {
	if location.IsShardKey(key) {
		d.router.Submit(key, wire.NewLocateRequest(), func(response *wire.Response, _ *link.Peer) {
			done(response.Location.GetRecord(), response.Error)
		})
		return
	}
	d.callHomeShard(key, &wire.Request{Operation: &wire.Request_ShardRead{ShardRead: &wire.ShardRead{Key: key}}}, done)
}

func (d *Directory) writeHomeShard(key string, command *wire.ShardCommand, done func(*wire.Record, *wire.Error)) {
	d.callHomeShard(key, &wire.Request{Operation: &wire.Request_ShardCommand{ShardCommand: command}}, done)
}

func (d *Directory) callHomeShard(key string, request *wire.Request, done func(*wire.Record, *wire.Error)) {
	d.router.Submit(location.HomeShardKey(key), request, func(response *wire.Response, _ *link.Peer) {
		done(response.Registered, response.Error)
	})
}

package main

// listRestartExperiments covers the upgrade from the first release, a token that precedes the halt, and resumed terms.
func listRestartExperiments() (experiments []experiment) {
	addSearch := func(name, scopeText string, expected violation, modify func(*rules)) *experiment {
		experiments = append(experiments, experiment{
			name: name, scopeText: scopeText, rules: modifyRules(finalRules, modify), scope: parseScope(scopeText), expected: expected,
		})
		return &experiments[len(experiments)-1]
	}
	keepRules := func(*rules) {}
	addWalks := func(name, scopeText string) {
		added := addSearch(name, scopeText+" terms=30 surveys=7 edits=6 removals=2 stops=50 abandon rollbacks=any wipes", "", keepRules)
		added.walkCount, added.isLong = 30_000, true
	}

	addSearch("upgrade: ablation, no barrier", "ABC>ABD upgrade rollbacks=1 removals=1 drain no-crashes", obsoleteOwner, func(r *rules) { r.omitsUpgradeBarrier = true })
	addSearch("upgrade: ablation, no barrier for a home shard", "ABC>ABD upgrade shard rollbacks=1 removals=1 drain no-crashes", obsoleteOwner, func(r *rules) { r.omitsUpgradeBarrier = true })
	addSearch("upgrade: ablation, barrier only after a lost answer", "ABC>ABD upgrade rollbacks=2 no-crashes", obsoleteOwner, func(r *rules) { r.waitsOnlyAfterLostAnswer = true })
	addSearch("upgrade: ablation, one node may be missing", "ABC>ABD upgrade rollbacks=2 no-crashes", obsoleteOwner, func(r *rules) { r.toleratesOneMissingNode = true })
	addSearch("upgrade: ablation, unfinished moves not published", "ABC>ABD upgrade rollbacks=2 no-crashes", obsoleteOwner, func(r *rules) { r.publishesOnlySettled = true })
	addSearch("upgrade: ablation, no inherited shard position", "ABC>ABD upgrade shard rollbacks=1 removals=1 drain no-crashes", obsoleteOwner, func(r *rules) { r.omitsInheritedShard = true })
	addSearch("upgrade: ablation, inherited shard position must be applied", "ABC>ABD upgrade shard wipes no-crashes", blockedAfterHeal, func(r *rules) { r.ignoresLoggedInheritedShard = true })
	for _, kind := range []string{"", " shard"} {
		addSearch("upgrade: one replacement", "ABC>ABD upgrade rollbacks=any wipes removals=1 abandon"+kind, "", keepRules).isLong = true
		addSearch("upgrade: two old disks", "ABC>ABD upgrade rollbacks=2 no-crashes"+kind, "", keepRules)
		addSearch("upgrade: two replacements", "ABC>ADE upgrade rollbacks=2 no-crashes"+kind, "", keepRules).isLong = true
		addWalks("upgrade: random", "ABC nodes=6 upgrade"+kind)
	}

	addSearch("early token: ablation, valid for several boots", "ABC early-tokens rollbacks=1 stops=1 edits=1", obsoleteOwner, func(r *rules) { r.omitsTokenBinding = true })
	addSearch("early token: one stop", "ABC early-tokens rollbacks=2 wipes stops=1 edits=1", "", keepRules)
	for _, scopeText := range []string{
		"ABC rollbacks=2 wipes stops=2 edits=2", "ABC terms=1 rollbacks=1 stops=1", "ABC surveys=2 rollbacks=1 stops=1 edits=1",
		"ABC>ABD rollbacks=2 stops=1 edits=1 no-crashes narrow no-home-lag",
	} {
		addSearch("early token: larger scope", scopeText+" early-tokens", "", keepRules).isLong = true
	}
	addWalks("early token: random", "ABC nodes=5 early-tokens")

	addSearch("closing: ablation, resumed in a later boot", "ABC closes terms=1 edits=2 rollbacks=1 no-crashes", obsoleteOwner, func(r *rules) { r.resumesInLaterBoot = true })
	addSearch("closing: one term", "ABC closes terms=1 edits=2 rollbacks=1 no-crashes", "", keepRules)
	for _, scopeText := range []string{
		"ABC terms=2 edits=1 rollbacks=1", "ABC cloned=A clones=1 terms=1 edits=1",
		"ABC>ABD terms=2 rollbacks=1 no-crashes no-home-lag narrow",
	} {
		addSearch("closing: larger scope", scopeText+" closes", "", keepRules).isLong = true
	}
	addWalks("closing: random", "ABC nodes=5 closes")
	return experiments
}

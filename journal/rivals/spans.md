# The builder of spans

Up to 0.9.0 the levels were spans, and [runs that are sorted by cell](../cells-against-spans.md) replaced them. The builder is too large for a patch that
would go on applying, so it is kept by its commits.

| to get | use |
|---|---|
| the last release that had only spans | commit `f67a216a` |
| both designs in one program | the parent of the commit "Give new trees levels that are sorted by cell" |
| the builder's last state, and all that went with it | the parent of the commit "Delete the builder of spans" |

    git worktree add ../both "$(git log -1 --format=%H --grep='^Give new trees levels that are sorted by cell')^"
    cd ../both && cargo build --release --no-default-features
    journal/compare-levels target/release/rootline spans search
    journal/compare-levels target/release/rootline cells search

In that program, `ROOTLINE_LEVELS=spans` or `cells` picks the design of each new tree. The builder is the crate
`crates/engine/levels`, whose `levels/mod.rs` explains it. Its checks are in `crates/engine/admin/src/verify/levels`.

[levels.md](../levels.md), [exchange.md](../exchange.md), [repair.md](../repair.md) and [limits-of-the-lag.md](../limits-of-the-lag.md) have its decisions and its figures.

//! `nodes`, `events`, `path_to(ID)` and `under(ID)`, as scans of the snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, TableReference};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionContext;
use datafusion::sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, ObjectName, Value};
use rootline_protocol::sql::schema_of;

use crate::scan::ScanExec;
use crate::{Hints, NodeId, Scan, Snapshot, Table, Within, hints};

/// A stored table, with the name that it is registered by.
///
/// Each call such as `under(2)` becomes a table of that name. As a table function it would be named `under()`, and
/// DataFusion takes scans with one name for equal: it gave one subquery's count for another's.
pub fn named(word: &str, args: Option<&[FunctionArg]>) -> Option<(String, Table, Within)> {
    match (word, args.map(id_of)) {
        ("nodes", None) => Some((word.into(), Table::Nodes, Within::Tree)),
        ("events", None) => Some((word.into(), Table::Events, Within::Tree)),
        ("path_to", Some(Some(id))) => Some((format!("{word}({id})"), Table::Events, Within::PathTo(id))),
        ("under", Some(Some(id))) => Some((format!("{word}({id})"), Table::Events, Within::Under(id))),
        _ => None,
    }
}

/// Why [`named`] has found nothing.
pub fn no_such(name: &ObjectName, word: &str) -> String {
    match word {
        "path_to" | "under" => format!("{word} takes one node's id, written out as in {word}(42)"),
        _ => format!("there is no table {name}. The tables are nodes, events, path_to(ID) and under(ID)"),
    }
}

/// `seq_only_orders` is set later, once there is a plan.
pub fn register(
    tables: &BTreeMap<String, (Table, Within)>,
    session: &SessionContext,
    snapshot: &Arc<dyn Snapshot>,
    seq_only_orders: &Arc<AtomicBool>,
) -> Result<()> {
    for (name, &(table, within)) in tables {
        let rows =
            Rows { snapshot: snapshot.clone(), table, within, seq_only_orders: seq_only_orders.clone() };
        session.register_table(TableReference::bare(&**name), Arc::new(rows))?;
    }
    Ok(())
}

/// It may be quoted, as ids are in JSON.
fn id_of(args: &[FunctionArg]) -> Option<NodeId> {
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Value(id)))] = args else { return None };
    let (Value::Number(id, _) | Value::SingleQuotedString(id)) = &id.value else { return None };
    id.parse().ok()
}

#[derive(Debug)]
struct Rows {
    snapshot: Arc<dyn Snapshot>,
    table: Table,
    within: Within,
    seq_only_orders: Arc<AtomicBool>,
}

#[async_trait]
impl TableProvider for Rows {
    fn schema(&self) -> SchemaRef {
        schema_of(self.table.columns())
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        let support = |filter: &&Expr| match Kinds::of(filter) {
            Some(Kinds { is_exact: true, .. }) => TableProviderFilterPushDown::Exact,
            Some(_) => TableProviderFilterPushDown::Inexact,
            None if hints::ids(filter).is_some()
                || hints::text(filter).is_some()
                || hints::times(filter).is_some() =>
            {
                TableProviderFilterPushDown::Inexact
            }
            None => TableProviderFilterPushDown::Unsupported,
        };
        Ok(filters.iter().map(support).collect())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let all = self.table.columns();
        let scan = Scan {
            table: self.table,
            within: self.within,
            kinds: filters.iter().filter_map(Kinds::of).map(|kinds| kinds.names).reduce(|a, b| &a & &b),
            columns: projection.map_or(all.to_vec(), |wanted| wanted.iter().map(|&at| all[at]).collect()),
            hints: Hints {
                ids: filters.iter().filter_map(hints::ids).reduce(|a, b| &a & &b),
                contains: filters
                    .iter()
                    .filter_map(hints::text)
                    .max_by_key(|text| text.len())
                    .map(String::from),
                times: filters.iter().filter_map(hints::times).reduce(|a, b| (a.0.max(b.0), a.1.min(b.1))),
                only_counts: false,
                seq_only_orders: self.seq_only_orders.load(Relaxed),
            },
            steps: None,
        };
        Ok(Arc::new(ScanExec::new(self.snapshot.clone(), scan, session.config().target_partitions())))
    }
}

/// The kinds outside which a filter passes no row.
struct Kinds {
    names: BTreeSet<String>,
    /// The filter passes every row of these kinds.
    is_exact: bool,
}

impl Kinds {
    fn of(filter: &Expr) -> Option<Kinds> {
        let among = |column: &Expr, values: &[Expr]| {
            column.try_as_col().filter(|column| column.name == "kind")?;
            let names = values.iter().map(|value| Some(value.as_literal()?.try_as_str()??.to_owned()));
            Some(Kinds { names: names.collect::<Option<_>>()?, is_exact: true })
        };
        match filter {
            Expr::InList(list) if !list.negated => among(&list.expr, &list.list),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
                among(left, std::slice::from_ref(right)).or_else(|| among(right, std::slice::from_ref(left)))
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                let (a, b) = (Kinds::of(left)?, Kinds::of(right)?);
                Some(Kinds { names: &a.names | &b.names, is_exact: a.is_exact && b.is_exact })
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                let names = [left, right].into_iter().filter_map(|side| Some(Kinds::of(side)?.names));
                Some(Kinds { names: names.reduce(|a, b| &a & &b)?, is_exact: false })
            }
            _ => None,
        }
    }
}

//! `nodes`, `events`, `path_to(ID)` and `under(ID)`, as scans of the snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, TableReference};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionContext;
use datafusion::sql::sqlparser::ast::{
    self, FunctionArg, FunctionArgExpr, Ident, ObjectNamePart, Query, Spanned, Statement, TableFactor, Value,
    VisitMut, VisitorMut,
};
use rootline_protocol::sql::schema_of;

use crate::scan::ScanExec;
use crate::statement::normalized;
use crate::{Error, Hints, NodeId, Place, Scan, Snapshot, Table, Within, hints};

/// Registers the tables that the statement reads, and refuses others while their place is known.
///
/// Each call such as `under(2)` becomes a table of that name. As a table function it would be named `under()`, and
/// DataFusion takes scans with one name for equal: it gave one subquery's count for another's.
///
/// `seq_only_orders` is set later, once there is a plan.
pub fn bind(
    statement: &mut Statement,
    session: &SessionContext,
    snapshot: &Arc<dyn Snapshot>,
    seq_only_orders: &Arc<AtomicBool>,
) -> Result<()> {
    let whole = [("nodes", Table::Nodes), ("events", Table::Events)];
    let tables = whole.map(|(name, table)| (name.into(), (table, Within::Tree))).into();
    let mut binder = Binder { tables, defined: BTreeSet::new() };
    if let ControlFlow::Break(error) = statement.visit(&mut binder) {
        return Err(error.into());
    }
    for (name, (table, within)) in binder.tables {
        session.register_table(
            TableReference::bare(name),
            Arc::new(Rows {
                snapshot: snapshot.clone(),
                table,
                within,
                seq_only_orders: seq_only_orders.clone(),
            }),
        )?;
    }
    Ok(())
}

struct Binder {
    tables: BTreeMap<String, (Table, Within)>,
    /// By a `WITH`.
    defined: BTreeSet<String>,
}

impl VisitorMut for Binder {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.defined.extend(tables.map(|table| normalized(&table.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        let (name, args) = match table {
            TableFactor::Table { name, args, .. } => (name, args.take().map(|args| args.args)),
            TableFactor::Function { name, .. } => (name, Some(Vec::new())),
            _ => return ControlFlow::Continue(()),
        };
        let word = match &name.0[..] {
            [ObjectNamePart::Identifier(word)] => normalized(word),
            _ => String::new(),
        };
        let within = match (word.as_str(), args.as_deref().map(id_of)) {
            (word, None) if self.tables.contains_key(word) || self.defined.contains(word) => {
                return ControlFlow::Continue(());
            }
            ("path_to", Some(Some(id))) => Ok((id, Within::PathTo(id))),
            ("under", Some(Some(id))) => Ok((id, Within::Under(id))),
            ("path_to" | "under", _) => {
                Err(format!("{word} takes one node's id, written out as in {word}(42)"))
            }
            _ => Err(format!(
                "there is no table {name}. The tables are nodes, events, path_to(ID) and under(ID)"
            )),
        };
        match within {
            Ok((id, within)) => {
                let call = format!("{word}({id})");
                *name = Ident::with_quote_and_span('"', name.span(), &call).into();
                self.tables.insert(call, (Table::Events, within));
                ControlFlow::Continue(())
            }
            Err(message) => ControlFlow::Break(Error::invalid(message, Place::of(name.span()))),
        }
    }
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

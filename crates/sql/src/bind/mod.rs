//! Accepts the syntax that is known to be answered rightly, and resolves its names.
//!
//! Every struct of the parser is taken apart without `..`, and every `match` ends in a refusal. So a clause is refused
//! until somebody adds it here, and to the test against DuckDB in `python/tests/test_sql_answers.py`.
//!
//! What comes out is a plainer query, which leaves DataFusion nothing to look up:
//!
//! ```text
//! SELECT * FROM a FULL JOIN b USING (id) ORDER BY id
//! SELECT coalesce(a₁.id, b₂.id) AS id₃, a₁.x, b₂.y FROM a a₁ FULL JOIN b b₂ ON a₁.id = b₂.id ORDER BY 1
//! ```

mod calls;
mod expressions;
mod from;
mod functions;
mod literals;
mod scope;
mod select;
mod syntax;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    Cte, CteAsMaterialized, Expr, Fetch, LimitClause, OrderBy, Query, SetExpr, SetOperator, SetQuantifier,
    Spanned, Values, With,
};

pub use self::functions::is_steady;
use self::scope::{Clause, Column, Field, Scope};
use self::syntax::{number, query_of, quoted, refuse, refuse_any};
use crate::names::Names;
use crate::statement::normalized;
use crate::window::Marker;
use crate::{Error, Place, Table, Within};

type Result<T = ()> = std::result::Result<T, Error>;

/// What the text of a query has shown.
#[derive(Default)]
pub struct Bound {
    /// The names of the answer's columns.
    pub columns: Vec<String>,
    /// The stored tables that it reads.
    pub tables: BTreeMap<String, (Table, Within)>,
    /// The texts that it compares with an event's kind.
    pub kinds: BTreeSet<String>,
    /// Where a subquery first uses a column of a query around it, by `table.column`.
    pub ties: BTreeMap<String, Option<Place>>,
    pub windows: Marker,
    pub names: Names,
}

/// The session says what sort of function a name stands for.
pub fn bind(query: &mut Query, session: &SessionState) -> Result<Bound> {
    let mut binder = Binder {
        session,
        bound: Bound::default(),
        scopes: Vec::new(),
        defined: Vec::new(),
        kind_columns: HashSet::new(),
        unsteady_parts: 0,
        subqueries: 0,
    };
    binder.bound.columns = binder.query(query)?.into_iter().map(|field| field.name).collect();
    Ok(binder.bound)
}

struct Binder<'a> {
    session: &'a SessionState,
    bound: Bound,
    /// Of each enclosing `SELECT`, with the innermost last.
    scopes: Vec<Scope>,
    defined: Vec<Defined>,
    /// The columns that hold an event's kind.
    kind_columns: HashSet<Expr>,
    /// Counts the parts that may give other rows each time, such as `random()` and `LIMIT`.
    unsteady_parts: usize,
    /// How many subqueries of expressions lie around what is being bound.
    subqueries: usize,
}

/// A table of a `WITH`.
struct Defined {
    name: String,
    unique: String,
    fields: Vec<Field>,
    is_unsteady: bool,
    uses: usize,
    /// While its recursion is bound, the subqueries that lay around its definition.
    recurs_at: Option<usize>,
}

impl Binder<'_> {
    fn query(&mut self, query: &mut Query) -> Result<Vec<Field>> {
        let Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        refuse_any(
            || body.span(),
            [
                (!locks.is_empty() || for_clause.is_some(), "FOR. Leave it out"),
                (settings.is_some(), "SETTINGS. Leave it out"),
                (format_clause.is_some(), "FORMAT. The request chooses the format"),
                (!pipe_operators.is_empty(), "|>. Use a subquery"),
            ],
        )?;
        self.limit(limit_clause, fetch.take(), body)?;
        let outer_tables = self.defined.len();
        if let Some(With { with_token: _, recursive, cte_tables }) = with {
            cte_tables.iter_mut().try_for_each(|table| self.define(table, *recursive, outer_tables))?;
        }
        let fields = match &mut **body {
            SetExpr::Select(select) => self.select(select, order_by)?,
            body => {
                let fields = self.rows(body)?;
                self.order_rows(order_by, &fields)?;
                fields
            }
        };
        // Two uses of one table must see the same rows.
        let tables = with.iter_mut().flat_map(|with| &mut with.cte_tables);
        for (table, defined) in tables.zip(self.defined.drain(outer_tables..)) {
            table.materialized =
                (defined.is_unsteady && defined.uses > 1).then_some(CteAsMaterialized::Materialized);
        }
        Ok(fields)
    }

    fn limit(&mut self, clause: &mut Option<LimitClause>, fetch: Option<Fetch>, body: &SetExpr) -> Result {
        let (mut limit, mut offset) = match clause.take() {
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) => {
                refuse_any(|| limit_by[0].span(), [(!limit_by.is_empty(), "LIMIT BY. Use QUALIFY")])?;
                (limit, offset.map(|offset| offset.value))
            }
            Some(LimitClause::OffsetCommaLimit { offset, limit }) => (Some(limit), Some(offset)),
            None => (None, None),
        };
        if let Some(Fetch { with_ties, percent, quantity }) = fetch {
            let is_plain = !with_ties && !percent && limit.is_none();
            refuse_any(|| body.span(), [(!is_plain, "such FETCH. Use LIMIT, or QUALIFY with rank()")])?;
            limit = quantity.or(Some(number(1)));
        }
        self.unsteady_parts += usize::from(limit.is_some() || offset.is_some());
        self.within(Scope::default(), |binder| {
            limit.iter_mut().chain(&mut offset).try_for_each(|count| binder.expr(count, Clause::Rows))
        })?;
        *clause = Some(syntax::limit(limit, offset));
        Ok(())
    }

    /// Its `WITH` has defined those from `first` on.
    fn define(&mut self, table: &mut Cte, may_recur: bool, first: usize) -> Result {
        let Cte { alias, query, from, materialized: _, closing_paren_token: _ } = table;
        let (name, span, unsteady_parts) = (normalized(&alias.name), alias.name.span, self.unsteady_parts);
        refuse_any(|| span, [(from.is_some(), "FROM after a table of WITH. Use SELECT")])?;
        if self.defined[first..].iter().any(|other| other.name == name) {
            return Err(Error::invalid(format!("WITH defines {name} twice"), Place::of(span)));
        }
        let unique = self.bound.names.fresh(&name);
        let is_bare = **query == *query_of((*query.body).clone());
        let defined = |fields| Defined {
            name: name.clone(),
            unique: unique.clone(),
            fields,
            is_unsteady: false,
            uses: 0,
            recurs_at: None,
        };
        let fields = match &mut *query.body {
            SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right }
                if may_recur && syntax::reads(right, &name) =>
            {
                let what = "such clause around a recursive UNION. Put it where the table is read";
                refuse_any(|| span, [(!is_bare, what)])?;
                check_quantifier(*set_quantifier, right)?;
                let mut fields = self.rows(left)?;
                fields.iter_mut().for_each(|field| field.is_kind = false);
                let fields = self.rename(fields, alias)?;
                self.defined.push(Defined { recurs_at: Some(self.subqueries), ..defined(fields.clone()) });
                self.rows(right)?;
                self.defined.pop();
                fields
            }
            _ => {
                let fields = self.query(query)?;
                // Under RECURSIVE, DataFusion ignores the clauses around any UNION.
                if may_recur {
                    *query = query_of(SetExpr::Query(query.clone()));
                }
                self.rename(fields, alias)?
            }
        };
        alias.name = quoted(&unique, span);
        self.defined.push(Defined { is_unsteady: self.unsteady_parts > unsteady_parts, ..defined(fields) });
        Ok(())
    }

    fn rows(&mut self, rows: &mut SetExpr) -> Result<Vec<Field>> {
        match rows {
            SetExpr::Select(select) => self.select(select, &mut None),
            SetExpr::Query(query) => self.query(query),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                check_quantifier(*set_quantifier, right)?;
                refuse_any(|| right.span(), [(*op == SetOperator::Minus, "MINUS. Use EXCEPT")])?;
                let mut fields = self.rows(left)?;
                for (field, other) in fields.iter_mut().zip(self.rows(right)?) {
                    field.is_kind &= other.is_kind;
                }
                Ok(fields)
            }
            SetExpr::Values(Values { explicit_row: _, value_keyword: _, rows }) => {
                let width = rows.first().map_or(0, |row| row.len());
                let mut values = rows.iter_mut().flat_map(|row| row.iter_mut());
                self.within(Scope::default(), |binder| {
                    values.try_for_each(|value| binder.expr(value, Clause::Rows))
                })?;
                Ok((1..=width).map(|at| Field::named(&format!("column{at}"))).collect())
            }
            other => Err(refuse(other.span(), "such query. Use SELECT")),
        }
    }

    /// The `ORDER BY` of anything but a `SELECT`.
    fn order_rows(&mut self, order: &mut Option<OrderBy>, fields: &[Field]) -> Result {
        let outputs =
            fields.iter().map(|field| (field.clone(), Expr::Identifier(syntax::name(&field.unique))));
        let outputs = Vec::from_iter(outputs);
        let columns = outputs.iter().map(|(field, expr)| Column::bare(&field.name, expr.clone())).collect();
        self.within(Scope { columns, outputs, ..Scope::default() }, |binder| binder.order(order))
    }

    fn within<T>(&mut self, scope: Scope, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(scope);
        let outcome = bind(self);
        self.scopes.pop();
        outcome
    }

    fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("an expression lies in a scope")
    }
}

fn check_quantifier(quantifier: SetQuantifier, right: &SetExpr) -> Result {
    match quantifier {
        SetQuantifier::None | SetQuantifier::All | SetQuantifier::Distinct => Ok(()),
        _ => Err(refuse(right.span(), "BY NAME. List the columns of both sides in the same order")),
    }
}

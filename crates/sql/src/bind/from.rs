//! Tables and joins.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Join, JoinConstraint, JoinOperator, ObjectName, Spanned, TableAlias,
    TableAliasColumnDef, TableFactor, TableFunctionArgs, TableWithJoins, Value,
};
use datafusion::sql::sqlparser::tokenizer::Span;

use super::scope::{Clause, Column, Field, Scope, only};
use super::syntax::{binary, call, joined, name, quoted, refuse, refuse_any};
use super::{Binder, Result};
use crate::statement::normalized;
use crate::{Error, Place, tables};

/// Whose columns a join gives, and whose value a column of `USING` has.
#[derive(Clone, Copy, PartialEq)]
enum Sides {
    LeftFirst,
    RightFirst,
    Either,
    LeftOnly,
    RightOnly,
}

impl Binder<'_> {
    /// `earlier` are the columns that a `LATERAL` sees, apart from those of these tables.
    pub(super) fn tables(&mut self, tables: &mut TableWithJoins, earlier: &[Column]) -> Result<Vec<Column>> {
        let TableWithJoins { relation, joins } = tables;
        let mut left = self.table(relation, earlier)?;
        for Join { relation, global, join_operator } in joins {
            let span = relation.span();
            let right = self.table(relation, &[earlier, &left].concat())?;
            use JoinOperator::*;
            let (sides, constraint) = match join_operator {
                _ if *global => return Err(refuse(span, "GLOBAL JOIN. Leave GLOBAL out")),
                CrossJoin(JoinConstraint::None) => {
                    left.extend(right);
                    continue;
                }
                Join(on) | Inner(on) | Left(on) | LeftOuter(on) => (Sides::LeftFirst, on),
                Right(on) | RightOuter(on) => (Sides::RightFirst, on),
                FullOuter(on) => (Sides::Either, on),
                LeftSemi(on) | LeftAnti(on) => (Sides::LeftOnly, on),
                RightSemi(on) | RightAnti(on) => (Sides::RightOnly, on),
                _ => return Err(refuse(span, "such join. Use [LEFT | RIGHT | FULL] JOIN, or a subquery")),
            };
            left = self.join(left, right, sides, constraint, span)?;
        }
        Ok(left)
    }

    fn join(
        &mut self,
        mut left: Vec<Column>,
        mut right: Vec<Column>,
        sides: Sides,
        constraint: &mut JoinConstraint,
        span: Span,
    ) -> Result<Vec<Column>> {
        let shared = match constraint {
            JoinConstraint::On(condition) => {
                let columns = [&left[..], &right].concat();
                self.within(Scope { columns, ..Scope::default() }, |it| it.expr(condition, Clause::Rows))?;
                None
            }
            JoinConstraint::Using(names) => Some(Vec::from_iter(names.iter().map(word_of))),
            JoinConstraint::Natural => {
                let is_shared =
                    |it: &&Column| !it.is_merged && right.iter().any(|other| other.is_named(&it.name));
                Some(left.iter().filter(is_shared).map(|column| column.name.clone()).collect())
            }
            JoinConstraint::None => return Err(refuse(span, "JOIN without ON or USING. Use CROSS JOIN")),
        };
        if let Some(shared) = shared {
            let mut equalities = Vec::new();
            for name in shared {
                let find = |side: &[Column]| {
                    let lacking = || {
                        Error::invalid(format!("USING needs a column {name} on each side"), Place::of(span))
                    };
                    only(side, span, |column| column.is_named(&name))?.ok_or_else(lacking)
                };
                let (in_left, in_right) = (find(&left)?, find(&right)?);
                let (a, b) = (left[in_left].expr.clone(), right[in_right].expr.clone());
                equalities.push(binary(a.clone(), BinaryOperator::Eq, b.clone()));
                let merged = match sides {
                    Sides::LeftFirst => a,
                    Sides::RightFirst => b,
                    Sides::Either => call("coalesce", vec![a, b]),
                    Sides::LeftOnly | Sides::RightOnly => continue,
                };
                (left[in_left].is_merged, right[in_right].is_merged) = (true, true);
                left.insert(in_left, Column::bare(&name, merged));
            }
            *constraint = JoinConstraint::On(match equalities.is_empty() {
                true => Expr::value(Value::Boolean(true)),
                false => joined(&BinaryOperator::And, equalities),
            });
        }
        Ok(match sides {
            Sides::LeftOnly => left,
            Sides::RightOnly => right,
            _ => [left, right].concat(),
        })
    }

    fn table(&mut self, table: &mut TableFactor, earlier: &[Column]) -> Result<Vec<Column>> {
        let span = table.span();
        let beside = || Scope { columns: earlier.to_vec(), ..Scope::default() };
        let (own_name, fields, alias) = match table {
            TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample,
                index_hints,
            } => {
                let is_plain = with_hints.is_empty() && partitions.is_empty() && index_hints.is_empty();
                let is_plain = is_plain && version.is_none() && json_path.is_none() && !*with_ordinality;
                let is_plain = is_plain && args.as_ref().is_none_or(|args| args.settings.is_none());
                refuse_any(
                    || span,
                    [(!is_plain || sample.is_some(), "such clause after a table. Use WHERE")],
                )?;
                (Some(word_of(name)), self.named_table(name, args.take())?, alias)
            }
            TableFactor::Function { name, .. } => {
                return Err(Error::invalid(tables::no_such(name, &word_of(name)), Place::of(name.span())));
            }
            TableFactor::Derived { lateral, subquery, alias, sample } => {
                refuse_any(|| span, [(sample.is_some(), "such clause after a table. Use WHERE")])?;
                let scope = if *lateral { beside() } else { Scope::default() };
                (None, self.within(scope, |binder| binder.query(subquery))?, alias)
            }
            TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset,
                with_offset_alias: _,
                with_ordinality,
            } => {
                let what = "WITH ORDINALITY or WITH OFFSET. Use array_position";
                refuse_any(|| span, [(*with_offset || *with_ordinality, what)])?;
                self.within(beside(), |it| {
                    array_exprs.iter_mut().try_for_each(|list| it.expr(list, Clause::Rows))
                })?;
                let own_name = alias.as_ref().map_or("unnest".into(), |alias| normalized(&alias.name));
                let alias = alias.get_or_insert_with(|| alias_of(&own_name));
                if alias.columns.is_empty() {
                    alias.columns.push(TableAliasColumnDef { name: name(&own_name), data_type: None });
                }
                return self.columns_of(vec![Field::named(&own_name); array_exprs.len()], alias);
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                refuse_any(|| span, [(alias.is_some(), "name for a join in parentheses. Use a subquery")])?;
                return self.tables(table_with_joins, earlier);
            }
            _ => return Err(refuse(span, "such table. Use a subquery, or FILTER in place of PIVOT")),
        };
        let own_name = own_name.unwrap_or("subquery".into());
        self.columns_of(fields, alias.get_or_insert_with(|| alias_of(&own_name)))
    }

    /// A table of a `WITH`, or a stored one.
    fn named_table(&mut self, name: &mut ObjectName, args: Option<TableFunctionArgs>) -> Result<Vec<Field>> {
        let (word, span) = (word_of(name), name.span());
        if let Some(defined) = self.defined.iter_mut().rfind(|defined| defined.name == word && args.is_none())
        {
            defined.uses += 1;
            let is_misplaced = defined.recurs_at.is_some_and(|at| at < self.subqueries || defined.uses > 1);
            refuse_any(
                || span,
                [(is_misplaced, "recursion in a subquery, or twice. Join the table once in FROM")],
            )?;
            self.unsteady_parts += usize::from(defined.is_unsteady);
            *name = quoted(&defined.unique, span).into();
            return Ok(defined.fields.clone());
        }
        let (stored, table, within) = tables::named(&word, args.as_ref().map(|args| &args.args[..]))
            .ok_or_else(|| Error::invalid(tables::no_such(name, &word), Place::of(span)))?;
        *name = quoted(&stored, span).into();
        self.bound.tables.insert(stored, (table, within));
        let fields = table.columns().iter().map(|column| Field::named(column.field().name()));
        Ok(fields.map(|field| Field { is_kind: field.name == "kind", ..field }).collect())
    }

    fn columns_of(&mut self, fields: Vec<Field>, alias: &mut TableAlias) -> Result<Vec<Column>> {
        let (table, fields) = (normalized(&alias.name), self.rename(fields, alias)?);
        alias.name = name(&self.bound.names.fresh(&table));
        let column = |field: Field| {
            let expr = Expr::CompoundIdentifier(vec![alias.name.clone(), name(&field.unique)]);
            self.kind_columns.extend(field.is_kind.then(|| expr.clone()));
            Column { table: Some(table.clone()), name: field.name, expr, is_merged: false }
        };
        Ok(fields.into_iter().map(column).collect())
    }

    /// As in `t (a, b)`, which may name only the first columns.
    pub(super) fn rename(&mut self, mut fields: Vec<Field>, alias: &mut TableAlias) -> Result<Vec<Field>> {
        let TableAlias { explicit: _, name: table, columns, at } = alias;
        let has_types = columns.iter().any(|column| column.data_type.is_some());
        refuse_any(|| table.span, [(at.is_some() || has_types, "such name for a table. Use t (a, b)")])?;
        if columns.len() > fields.len() {
            let message = format!("{table} names {} columns, but has {}", columns.len(), fields.len());
            return Err(Error::invalid(message, Place::of(table.span)));
        }
        if !columns.is_empty() {
            fields
                .iter_mut()
                .zip(&*columns)
                .for_each(|(field, column)| field.name = normalized(&column.name));
            fields.iter_mut().for_each(|field| field.unique = self.bound.names.fresh(&field.name));
            *columns = fields
                .iter()
                .map(|it| TableAliasColumnDef { name: name(&it.unique), data_type: None })
                .collect();
        }
        Ok(fields)
    }
}

fn alias_of(table: &str) -> TableAlias {
    TableAlias { explicit: true, name: name(table), columns: Vec::new(), at: None }
}

/// A name with dots matches nothing.
pub fn word_of(name: &ObjectName) -> String {
    Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()).map(normalized)).join(".")
}

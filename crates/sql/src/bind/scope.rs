//! What a name stands for.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Ident, NamedWindowDefinition, visit_expressions};
use datafusion::sql::sqlparser::tokenizer::Span;

use super::syntax::{call, name, text};
use super::{Binder, Result};
use crate::statement::normalized;
use crate::{Error, Place};

/// A column of a table, or of a query's result.
#[derive(Clone)]
pub struct Field {
    pub name: String,
    /// What DataFusion calls it. No other field of the table has this name.
    pub unique: String,
    /// It holds an event's kind.
    pub is_kind: bool,
}

/// A column of a `FROM`.
#[derive(Clone)]
pub struct Column {
    pub table: Option<String>,
    pub name: String,
    pub expr: Expr,
    /// `USING` has put another in its place, so only its table's name finds it.
    pub is_merged: bool,
}

/// The names of one `SELECT`.
#[derive(Default)]
pub struct Scope {
    pub columns: Vec<Column>,
    pub outputs: Vec<(Field, Expr)>,
    /// Outputs with their indices, before their subqueries got names of their own.
    pub as_written: Vec<(usize, Expr)>,
    /// The keys of its groups, if it has groups or an aggregate.
    pub keys: Option<Vec<Expr>>,
    pub windows: Vec<NamedWindowDefinition>,
    /// The arguments of an aggregate are being bound.
    pub is_in_aggregate: bool,
}

/// Decides between a column and an output of the same name.
#[derive(Clone, Copy, PartialEq)]
pub enum Clause {
    /// Only columns, as in `WHERE`.
    Rows,
    /// A column, or else an output, as in `GROUP BY`.
    Groups,
    /// The same, but an output hides a column that the groups have lost, as in `HAVING`.
    Results,
}

impl Field {
    pub fn named(name: &str) -> Field {
        Field { name: name.into(), unique: name.into(), is_kind: false }
    }
}

impl Column {
    pub fn bare(name: &str, expr: Expr) -> Column {
        Column { table: None, name: name.into(), expr, is_merged: false }
    }

    pub fn is_named(&self, name: &str) -> bool {
        self.name == name && !self.is_merged
    }

    pub fn full_name(&self) -> String {
        self.table.as_ref().map_or(self.name.clone(), |table| format!("{table}.{}", self.name))
    }
}

impl Scope {
    /// The index of the output with this name.
    pub fn output(&self, word: &Ident) -> Result<Option<usize>> {
        let name = normalized(word);
        let mut named = self.outputs.iter().enumerate().filter(|(_, (field, _))| field.name == name);
        match named.next() {
            Some((_, (_, expr))) if named.any(|(_, (_, other))| other != expr) => Err(Error::invalid(
                format!("Ambiguous name {name}: two outputs have it"),
                Place::of(word.span),
            )),
            first => Ok(first.map(|(at, _)| at)),
        }
    }

    /// A second `random()` would be another number, so such an output is named and not repeated.
    pub fn value_of(&self, output: usize) -> Expr {
        let (field, expr) = &self.outputs[output];
        let search = visit_expressions(expr, |part| match part {
            Expr::Function(call) if ["random", "uuid"].contains(&&*call.name.to_string()) => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        });
        if search.is_break() { Expr::Identifier(name(&field.unique)) } else { expr.clone() }
    }

    /// Whether a value is still there after the groups are made.
    pub fn keeps(&self, value: &Expr) -> bool {
        self.keys.as_ref().is_none_or(|keys| keys.contains(value))
    }

    /// The column that `words` begin with, and the words after it.
    fn column<'a>(&self, words: &'a [Ident]) -> Result<Option<(&Column, &'a [Ident])>> {
        let first = normalized(&words[0]);
        if let [_, second, rest @ ..] = words {
            let name = normalized(second);
            let is_it = |column: &Column| column.table.as_ref() == Some(&first) && column.name == name;
            if let Some(at) = only(&self.columns, second.span, is_it)? {
                return Ok(Some((&self.columns[at], rest)));
            }
        }
        let found = only(&self.columns, words[0].span, |column| column.is_named(&first))?;
        Ok(found.map(|at| (&self.columns[at], &words[1..])))
    }
}

/// The index of the one column that is meant, if any is.
pub fn only(columns: &[Column], span: Span, is_meant: impl Fn(&Column) -> bool) -> Result<Option<usize>> {
    let found = Vec::from_iter((0..columns.len()).filter(|&at| is_meant(&columns[at])));
    if found.len() > 1 {
        let names = Vec::from_iter(found.iter().map(|&at| columns[at].full_name())).join(" or ");
        let message = format!("Ambiguous name {}: it could be {names}", columns[found[0]].name);
        return Err(Error::invalid(message, Place::of(span)));
    }
    Ok(found.first().copied())
}

impl Binder<'_> {
    /// The value of `column`, `table.column`, or a field of either.
    pub(super) fn resolve(&mut self, words: &[Ident], clause: Clause) -> Result<Expr> {
        let (span, place) = (words[0].span, Place::of(words[0].span));
        for (outwards, scope) in self.scopes.iter().rev().enumerate() {
            let column = scope.column(words);
            let is_column =
                matches!(&column, Ok(Some((it, _))) if clause != Clause::Results || scope.keeps(&it.expr));
            if let [word] = words
                && outwards == 0
                && clause != Clause::Rows
                && !is_column
                && let Some(output) = scope.output(word)?
            {
                return Ok(scope.value_of(output));
            }
            let Some((column, fields)) = column? else { continue };
            let mut value = column.expr.clone();
            if let Expr::CompoundIdentifier(parts) = &mut value {
                parts.iter_mut().for_each(|part| part.span = span);
                if outwards > 0 {
                    self.bound.ties.entry(format!("{}.{}", parts[0].value, parts[1].value)).or_insert(place);
                }
            }
            return Ok(fields
                .iter()
                .fold(value, |of, field| call("get_field", vec![of, text(normalized(field))])));
        }
        let name = Vec::from_iter(words.iter().map(normalized)).join(".");
        let known = Vec::from_iter(self.scope().columns.iter().map(Column::full_name)).join(", ");
        let known = if known.is_empty() { known } else { format!(". The columns here are {known}") };
        Err(Error::invalid(format!("No field named {name}{known}"), place))
    }
}

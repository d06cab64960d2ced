//! One `SELECT`, with its `ORDER BY`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, ExcludeSelectItem, Expr, GroupByExpr, OrderBy, OrderByKind, Select, SelectFlavor, SelectItem,
    SelectItemQualifiedWildcardKind, Spanned, Value, WildcardAdditionalOptions, visit_expressions_mut,
};

use super::from::word_of;
use super::scope::{Clause, Field, Scope};
use super::syntax::{name, number, refuse, refuse_any};
use super::{Binder, Result};
use crate::statement::normalized;
use crate::window::{self, Candidates};
use crate::{Error, Place};

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &mut Select, order: &mut Option<OrderBy>) -> Result<Vec<Field>> {
        let Select {
            select_token,
            // These are comments.
            optimizer_hints: _,
            distinct,
            select_modifiers,
            top,
            top_before_distinct: _,
            projection,
            exclude,
            into,
            from,
            lateral_views,
            prewhere,
            selection,
            connect_by,
            group_by,
            cluster_by,
            distribute_by,
            sort_by,
            having,
            named_window,
            qualify,
            window_before_qualify: _,
            value_table_mode,
            flavor,
        } = select;
        if std::mem::replace(flavor, SelectFlavor::Standard) == SelectFlavor::FromFirstNoSelect {
            projection.push(SelectItem::Wildcard(Default::default()));
        }
        let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = &*group_by;
        let is_plain = select_modifiers.is_none() && exclude.is_none() && into.is_none();
        let is_unsorted = cluster_by.is_empty() && distribute_by.is_empty() && sort_by.is_empty();
        refuse_any(
            || select_token.0.span,
            [
                (!is_plain || value_table_mode.is_some(), "such SELECT. List the columns"),
                (projection.is_empty(), "SELECT without columns. Use SELECT *"),
                (top.is_some(), "TOP. Use LIMIT"),
                (!lateral_views.is_empty(), "LATERAL VIEW. Use unnest"),
                (!is_unsorted, "CLUSTER BY, DISTRIBUTE BY or SORT BY. Use ORDER BY"),
                (!modifiers.is_empty(), "WITH after GROUP BY. Use GROUP BY ROLLUP (…)"),
            ],
        )?;
        if let Some(condition) = prewhere {
            return Err(refuse(condition.span(), "PREWHERE. Use WHERE"));
        }
        if let Some(clause) = connect_by.first() {
            return Err(refuse(clause.span(), "CONNECT BY. Use path_to(ID), under(ID) or OVER path"));
        }
        window::check_definitions(named_window)?;

        let mut columns = Vec::new();
        for tables in from {
            columns.extend(self.tables(tables, &columns)?);
        }
        let scope = Scope { columns, windows: std::mem::take(named_window), ..Scope::default() };
        self.scopes.push(scope);
        selection.iter_mut().try_for_each(|condition| self.expr(condition, Clause::Rows))?;
        *projection = self.outputs(std::mem::take(projection))?;
        self.groups(group_by)?;
        having.iter_mut().chain(qualify).try_for_each(|condition| self.expr(condition, Clause::Results))?;
        if let Some(Distinct::On(keys)) = distinct {
            self.unsteady_parts += 1;
            for key in keys {
                if let Some(output) = self.sort_key(key)? {
                    *key = self.scope().value_of(output);
                }
            }
        }
        self.order(order)?;
        let scope = self.scopes.pop().expect("it was pushed above");
        self.mark_windows(select, order, &scope)?;
        Ok(scope.outputs.into_iter().map(|(field, _)| field).collect())
    }

    fn outputs(&mut self, items: Vec<SelectItem>) -> Result<Vec<SelectItem>> {
        let mut named = Vec::new();
        for item in items {
            let (name, mut expr) = match item {
                SelectItem::UnnamedExpr(expr) => (name_of(&expr), expr),
                SelectItem::ExprWithAlias { expr, alias } => (normalized(&alias), expr),
                SelectItem::Wildcard(options) => {
                    named.extend(self.star(None, options)?);
                    continue;
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(table),
                    options,
                ) => {
                    named.extend(self.star(Some(word_of(&table)), options)?);
                    continue;
                }
                other => return Err(refuse(other.span(), "such output. Write each as value AS name")),
            };
            self.scope().as_written.push((named.len(), expr.clone()));
            self.expr(&mut expr, Clause::Rows)?;
            named.push((name, expr));
        }
        let mut items = Vec::new();
        for (shown, expr) in named {
            let is_own = |part: &str| part == shown || crate::names::plain(part) == shown;
            let is_taken = |part: &str| self.scope_outputs().any(|field| field.unique == part);
            // A column that is only handed on keeps its name, by which scans and their hints know it.
            let (unique, item) = match &expr {
                Expr::CompoundIdentifier(parts)
                    if is_own(&parts[1].value) && !is_taken(&parts[1].value) && self.is_local(&expr) =>
                {
                    (parts[1].value.clone(), SelectItem::UnnamedExpr(expr.clone()))
                }
                _ => {
                    let unique = self.bound.names.fresh(&shown);
                    (unique.clone(), SelectItem::ExprWithAlias { expr: expr.clone(), alias: name(&unique) })
                }
            };
            let field = Field { name: shown, unique, is_kind: self.is_kind(&expr) };
            self.scope().outputs.push((field, expr));
            items.push(item);
        }
        Ok(items)
    }

    fn scope_outputs(&self) -> impl Iterator<Item = &Field> {
        self.scopes.last().into_iter().flat_map(|scope| &scope.outputs).map(|(field, _)| field)
    }

    fn is_local(&self, value: &Expr) -> bool {
        self.scopes.last().is_some_and(|scope| scope.columns.iter().any(|column| column.expr == *value))
    }

    fn star(
        &mut self,
        table: Option<String>,
        options: WildcardAdditionalOptions,
    ) -> Result<Vec<(String, Expr)>> {
        let WildcardAdditionalOptions {
            wildcard_token,
            opt_ilike,
            opt_exclude,
            opt_except,
            opt_replace,
            opt_rename,
            opt_alias,
        } = options;
        let span = wildcard_token.0.span;
        let is_plain = opt_ilike.is_none() && opt_rename.is_none() && opt_alias.is_none();
        refuse_any(|| span, [(!is_plain, "ILIKE, RENAME or AS after *. List the columns")])?;
        let mut columns = self.scope().columns.clone();
        columns.retain(|column| if table.is_some() { column.table == table } else { !column.is_merged });

        let mut changes = Vec::new();
        match opt_exclude {
            Some(ExcludeSelectItem::Single(name)) => changes.push((word_of(&name), None)),
            Some(ExcludeSelectItem::Multiple(names)) => {
                changes.extend(names.iter().map(|it| (word_of(it), None)))
            }
            None => {}
        }
        if let Some(names) = opt_except {
            let names = names.additional_elements.iter().chain([&names.first_element]);
            changes.extend(names.map(|name| (normalized(name), None)));
        }
        for mut item in opt_replace.into_iter().flat_map(|replace| replace.items) {
            self.expr(&mut item.expr, Clause::Rows)?;
            changes.push((normalized(&item.column_name), Some(item.expr)));
        }
        for (name, value) in changes {
            let is_meant = |column: &super::Column| column.name == name || column.full_name() == name;
            if !columns.iter().any(is_meant) {
                return Err(Error::invalid(format!("No field named {name}"), Place::of(span)));
            }
            match value {
                Some(value) => {
                    columns.iter_mut().filter(|it| is_meant(it)).for_each(|it| it.expr = value.clone())
                }
                None => columns.retain(|column| !is_meant(column)),
            }
        }
        if columns.is_empty() {
            return Err(Error::invalid("this * stands for no column", Place::of(span)));
        }
        Ok(columns.into_iter().map(|column| (column.name, column.expr)).collect())
    }

    fn groups(&mut self, groups: &mut GroupByExpr) -> Result {
        let mut keys = Vec::new();
        match groups {
            GroupByExpr::All(_) => keys.extend(self.scope().outputs.iter().map(|(_, value)| value.clone())),
            GroupByExpr::Expressions(items, _) => {
                let parts = |item| match item {
                    Expr::Tuple(parts) if !parts.is_empty() => parts,
                    item => vec![item],
                };
                *items = std::mem::take(items).into_iter().flat_map(parts).collect();
                for item in items {
                    if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = item {
                        for key in sets.iter_mut().flatten() {
                            keys.push(self.group_key(key)?);
                        }
                    } else if !matches!(item, Expr::Tuple(parts) if parts.is_empty()) {
                        keys.push(self.group_key(item)?);
                        // As a value, a number would be taken for a position.
                        let outputs = &self.scope().outputs;
                        if let Some(at) = outputs.iter().position(|(_, value)| value == item) {
                            *item = number(at + 1);
                        }
                    } else {
                        *item = Expr::GroupingSets(vec![Vec::new()]);
                    }
                }
            }
        }
        if !keys.is_empty() {
            self.scope().keys = Some(keys);
        }
        Ok(())
    }

    fn group_key(&mut self, key: &mut Expr) -> Result<Expr> {
        match self.position(key)? {
            Some(output) => *key = self.scope().outputs[output].1.clone(),
            None => self.expr(key, Clause::Groups)?,
        }
        Ok(key.clone())
    }

    pub(super) fn order(&mut self, order: &mut Option<OrderBy>) -> Result {
        let Some(order) = order else { return Ok(()) };
        let span = order.span();
        let OrderBy { kind: OrderByKind::Expressions(keys), interpolate: None } = order else {
            return Err(refuse(span, "such ORDER BY. List the keys"));
        };
        for key in keys {
            super::calls::check_sort_key(key)?;
            if let Some(output) = self.sort_key(&mut key.expr)? {
                key.expr = number(output + 1);
            }
        }
        Ok(())
    }

    /// The output that it stands for, if any. Here an output's name hides a column's.
    fn sort_key(&mut self, key: &mut Expr) -> Result<Option<usize>> {
        if let Expr::Nested(inner) = key {
            *key = super::syntax::take(inner);
            return self.sort_key(key);
        }
        let named =
            if let Expr::Identifier(word) = key { self.scope().output(word)? } else { self.position(key)? };
        if named.is_some() {
            return Ok(named);
        }
        self.expr(key, Clause::Results)?;
        Ok(self.scope().outputs.iter().position(|(_, value)| value == key))
    }

    /// Of the output that a number stands for, or that is written as `key` is.
    fn position(&mut self, key: &Expr) -> Result<Option<usize>> {
        let Expr::Value(value) = key else {
            return Ok(self.scope().as_written.iter().find(|(_, value)| value == key).map(|(at, _)| *at));
        };
        let Value::Number(digits, _) = &value.value else { return Ok(None) };
        let outputs = self.scope().outputs.len();
        match digits.parse::<usize>() {
            Ok(position) if (1..=outputs).contains(&position) => Ok(Some(position - 1)),
            _ => {
                let message = format!("{digits} is not the position of an output, from 1 to {outputs}");
                Err(Error::invalid(message, Place::of(value.span)))
            }
        }
    }

    /// Those of its subqueries have their marks already.
    fn mark_windows(&mut self, select: &mut Select, order: &mut Option<OrderBy>, scope: &Scope) -> Result {
        let candidates = |name: &str| {
            let named =
                scope.columns.iter().filter(|column| column.is_named(name) && scope.keeps(&column.expr));
            named.map(|column| (column.full_name(), column.expr.clone())).collect()
        };
        let places = Candidates { id: candidates("id"), seq: candidates("seq") };
        let mut mark = |expr: &mut Expr| match self.bound.windows.mark(expr, &places) {
            Ok(()) => ControlFlow::Continue(()),
            Err(error) => ControlFlow::Break(error),
        };
        let error = visit_expressions_mut(select, &mut mark).break_value();
        window::name_a_window_in_qualify(select);
        error.or_else(|| visit_expressions_mut(order, &mut mark).break_value()).map_or(Ok(()), Err)
    }
}

/// Of an output without `AS`.
fn name_of(expr: &Expr) -> String {
    match expr {
        Expr::Identifier(word) => normalized(word),
        Expr::CompoundIdentifier(words) => words.last().map(normalized).unwrap_or_default(),
        Expr::Nested(inner) => name_of(inner),
        // So that `COUNT(*)` and `count(*)` give one name.
        Expr::Function(call) => {
            let mut call = call.clone();
            call.name = datafusion::sql::sqlparser::ast::Ident::new(word_of(&call.name)).into();
            call.to_string()
        }
        _ => expr.to_string(),
    }
}

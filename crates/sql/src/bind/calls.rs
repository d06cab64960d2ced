//! Calls of functions. DataFusion ignores a clause that a function has no use for, such as `DISTINCT` in `abs`.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArgumentList, FunctionArguments, Ident, OrderByExpr, OrderByOptions, OrderBySort, Spanned, Value,
    WindowSpec, WindowType,
};

use super::from::word_of;
use super::functions::{self, COUNTING, ORDERING, SKIPPING_NULLS};
use super::scope::Clause;
use super::syntax::{binary, call, cast, joined, refuse, refuse_any, take, written};
use super::{Binder, Result};
use crate::{Error, Place, window};

impl Binder<'_> {
    pub(super) fn call(&mut self, expr: &mut Expr, clause: Clause) -> Result {
        let Expr::Function(function) = expr else { return Ok(()) };
        let (as_written, span) = (word_of(&function.name), function.name.span());
        let Some(word) = functions::named(&as_written, self.session) else {
            // The parser takes some words for calls, such as `user`.
            if let (FunctionArguments::None, [part]) = (&function.args, &function.name.0[..])
                && let Some(column) = part.as_ident()
            {
                *expr = self.resolve(std::slice::from_ref(column), clause)?;
                return Ok(());
            }
            return Err(Error::invalid(functions::no_such(&as_written), Place::of(span)));
        };
        let is_along_tree = window::inherit(function, &self.scope().windows)
            .map_err(|message| Error::invalid(message, Place::of(span)))?;
        let Function {
            name,
            uses_odbc_syntax: _,
            parameters,
            args,
            within_group,
            filter,
            null_treatment,
            over,
        } = function;
        *name = Ident::with_span(span, word).into();
        let is_aggregate = self.session.aggregate_functions().contains_key(word) && word != "nth_value";
        let is_window = self.session.window_functions().contains_key(word);
        let (mut clause, was_in_aggregate) = (clause, self.scope().is_in_aggregate);
        if was_in_aggregate && over.is_some() {
            return Err(Error::invalid(window::MISPLACED, Place::of(span)));
        }
        if is_aggregate && over.is_none() {
            self.scope().keys.get_or_insert_default();
            self.scope().is_in_aggregate = true;
            clause = if clause == Clause::Results { Clause::Groups } else { clause };
        }
        self.unsteady_parts += usize::from(!functions::is_steady(word));

        let (mut keys, mut is_distinct, mut treats_nulls) = (Vec::new(), false, null_treatment.is_some());
        match args {
            FunctionArguments::None => {}
            FunctionArguments::Subquery(_) => {
                return Err(refuse(span, "bare subquery in a call. Put it in (…)"));
            }
            FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args, clauses }) => {
                is_distinct = duplicate_treatment.is_some();
                for arg in args {
                    match arg {
                        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => self.expr(value, clause)?,
                        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) if word == "count" => {}
                        _ => {
                            return Err(refuse(
                                span,
                                format!("argument such as {arg}. Give values, in their order"),
                            ));
                        }
                    }
                }
                for within in clauses {
                    match within {
                        FunctionArgumentClause::OrderBy(order) => keys.extend(order),
                        FunctionArgumentClause::IgnoreOrRespectNulls(_) => treats_nulls = true,
                        _ => {
                            return Err(refuse(
                                span,
                                format!("{within} in a call. Use FILTER or a subquery"),
                            ));
                        }
                    }
                }
            }
        }
        keys.extend(within_group);
        // As windows, `first_value` and its like are no aggregates. The windows along the tree have their own checks.
        let adds_up = is_aggregate && !(is_window && over.is_some()) || is_along_tree;
        refuse_any(
            || span,
            [
                (*parameters != FunctionArguments::None, "call with two lists of arguments. Use one"),
                (over.is_some() && !is_aggregate && !is_window, "OVER for this function. Leave it out"),
                (over.is_none() && !is_aggregate && is_window, "such function without OVER. Add OVER (…)"),
                (
                    !adds_up && filter.is_some(),
                    "FILTER for this function. Use CASE, with IGNORE NULLS in a window",
                ),
                (!adds_up && is_distinct, "DISTINCT for this function. Leave it out"),
                (
                    !keys.is_empty() && !is_along_tree && (!adds_up || !ORDERING.contains(&word)),
                    "ORDER BY for this function. Leave it out, or use first_value",
                ),
                (
                    treats_nulls && !is_along_tree && !SKIPPING_NULLS.contains(&word),
                    "IGNORE NULLS for this function. Use FILTER",
                ),
            ],
        )?;
        filter.iter_mut().try_for_each(|condition| self.expr(condition, clause))?;
        if let Some(WindowType::WindowSpec(WindowSpec {
            window_name: _,
            partition_by,
            order_by,
            window_frame: _,
        })) = over
        {
            partition_by.iter_mut().try_for_each(|key| self.expr(key, clause))?;
            keys.extend(order_by);
        }
        for key in keys {
            check_sort_key(key)?;
            self.expr(&mut key.expr, clause)?;
            // DataFusion would take a number for the position of some column.
            if let Expr::Value(_) = key.expr {
                key.expr = written(take(&mut key.expr), "");
            }
        }
        self.scope().is_in_aggregate = was_in_aggregate;
        if !is_along_tree {
            respell(expr, word);
        }
        Ok(())
    }
}

/// Where DataFusion's own function falls short.
fn respell(expr: &mut Expr, word: &str) {
    // Only ids are unsigned, so that a difference of ranks may be negative.
    if COUNTING.contains(&word) {
        *expr = cast(take(expr), DataType::BigInt(None));
    }
    let Expr::Function(Function { name, args: FunctionArguments::List(list), filter, over, .. }) = expr
    else {
        return;
    };
    let named = |word| Ident::with_span(name.span(), word).into();
    let value_of = |arg: &FunctionArg| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value.clone()),
        _ => None,
    };
    match (word, &list.args.iter().filter_map(value_of).collect::<Vec<_>>()[..]) {
        // It cannot leave a frame's first rows behind.
        ("bool_and" | "bool_or", [value]) if over.is_some() => {
            let condition =
                binary(written(value.clone(), ""), BinaryOperator::And, Expr::value(Value::Boolean(true)));
            list.args = vec![FunctionArg::Unnamed(FunctionArgExpr::Expr(condition))];
            *name = named(if word == "bool_and" { "min" } else { "max" });
        }
        // It cannot stand beside an aggregate with another order.
        ("string_agg", [value, between @ Expr::Value(it)])
            if !list.clauses.is_empty() && it.value != Value::Null =>
        {
            let conditions = filter.take().map(|filter| written(*filter, "")).into_iter();
            let conditions = conditions.chain([Expr::IsNotNull(Box::new(value.clone()))]);
            *filter = Some(Box::new(joined(&BinaryOperator::And, conditions.collect())));
            list.args.truncate(1);
            *name = named("array_agg");
            *expr = call("array_to_string", vec![take(expr), between.clone()]);
        }
        _ => {}
    }
}

pub fn check_sort_key(key: &OrderByExpr) -> Result {
    let OrderByExpr { expr, options: OrderByOptions { sort, nulls_first: _ }, with_fill } = key;
    let is_plain = with_fill.is_none() && !matches!(sort, Some(OrderBySort::Using(_)));
    refuse_any(|| expr.span(), [(!is_plain, "WITH FILL or USING in ORDER BY. Use ASC or DESC")])
}

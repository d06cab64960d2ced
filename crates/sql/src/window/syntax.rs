//! Finds the calls over `path` and `subtree`, checks them, and marks them.
//!
//! ```text
//! f(x) FILTER (WHERE c) OVER (path PARTITION BY p ROWS 3 PRECEDING)
//! f(x) OVER (PARTITION BY p ORDER BY 'tree window 0', c ROWS UNBOUNDED PRECEDING)
//! ```
//!
//! The filter moves, since DataFusion allows none on `first_value` and `last_value`.

use std::ops::ControlFlow;

use datafusion::common::DataFusionError;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DuplicateTreatment, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    NamedWindowDefinition, NamedWindowExpr, NullTreatment, OrderBy, OrderByExpr, OrderByKind, Query, Select,
    SelectItem, SetExpr, Spanned, Statement, Value, VisitMut, VisitorMut, WindowFrame, WindowFrameBound,
    WindowFrameUnits, WindowSpec, WindowType, visit_expressions,
};

use super::{Call, Frame, Function};
use crate::statement::normalized;
use crate::{Error, Place};

/// The call's number follows it.
pub const MARK: &str = "tree window ";

pub fn mark(statement: &mut Statement) -> Result<Vec<Call>, Error> {
    let mut marker = Marker::default();
    match statement.visit(&mut marker) {
        ControlFlow::Break(error) => Err(error),
        ControlFlow::Continue(()) => Ok(marker.calls),
    }
}

/// Replaces DataFusion's complaint about where a call stands, since it quotes the mark.
pub fn explain(error: DataFusionError, calls: &[Call]) -> DataFusionError {
    let DataFusionError::Plan(message) = error.find_root() else { return error };
    let number = message.split_once(MARK).and_then(|(_, rest)| rest.split_once('"')?.0.parse::<usize>().ok());
    match number.and_then(|number| calls.get(number)) {
        Some(call) => {
            call.refuse("a window cannot be used here. Compute it in a subquery, and use that column")
        }
        None => error,
    }
}

#[derive(Default)]
struct Marker {
    calls: Vec<Call>,
    /// Calls that are written alike share a number, so that DataFusion sees that they are equal.
    written: Vec<(ast::Function, WindowSpec)>,
    /// The `WINDOW` clause of each enclosing `SELECT`.
    scopes: Vec<Vec<NamedWindowDefinition>>,
}

impl VisitorMut for Marker {
    type Break = Error;

    /// `ORDER BY` lies outside the `SELECT`, but sees its windows.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let SetExpr::Select(select) = &mut *query.body else {
            self.scopes.push(Vec::new());
            return ControlFlow::Continue(());
        };
        self.scopes.push(select.named_window.clone());
        for item in &mut select.projection {
            // After DISTINCT, DataFusion sorts by a column that has a name only through that name.
            if name_as_written(item)
                && let SelectItem::ExprWithAlias { expr, alias } = item
                && let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by
            {
                for key in keys.iter_mut().filter(|key| key.expr == *expr) {
                    key.expr = Expr::Identifier(alias.clone());
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        if let Some(window) = select.named_window.iter().find(|window| is_ours(&window.0)) {
            let message = format!("the window {} is always defined. Choose another name", window.0);
            return ControlFlow::Break(Error::invalid(message, Place::of(window.0.span)));
        }
        self.scopes.push(select.named_window.clone());
        select.projection.iter_mut().for_each(|item| _ = name_as_written(item));
        name_a_window_in_qualify(select);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if let Expr::Function(function) = expr
            && let Err(message) = self.mark(function)
        {
            return ControlFlow::Break(Error::invalid(message, Place::of(function.name.span())));
        }
        ControlFlow::Continue(())
    }
}

impl Marker {
    fn mark(&mut self, function: &mut ast::Function) -> Result<(), String> {
        let Some(window) = self.tree_window(function)? else { return Ok(()) };
        let frame = frame_of(&window)?;
        let call =
            Call { function: function_of(function, frame)?, frame, place: Place::of(function.name.span()) };
        let written = (function.clone(), window.clone());
        let number = self.written.iter().position(|other| *other == written).unwrap_or_else(|| {
            self.written.push(written);
            self.calls.push(call);
            self.calls.len() - 1
        });
        let mark = Expr::value(Value::SingleQuotedString(format!("{MARK}{number}")));
        let keys = [mark].into_iter().chain(function.filter.take().map(|filter| *filter));
        function.over = Some(WindowType::WindowSpec(WindowSpec {
            window_name: None,
            partition_by: window.partition_by,
            order_by: keys
                .map(|expr| OrderByExpr { expr, options: Default::default(), with_fill: None })
                .collect(),
            window_frame: Some(WindowFrame {
                units: WindowFrameUnits::Rows,
                start_bound: WindowFrameBound::Preceding(None),
                end_bound: None,
            }),
        }));
        Ok(())
    }

    /// The function's window with all that it inherits, if it builds on `path` or `subtree`.
    fn tree_window(&self, function: &ast::Function) -> Result<Option<WindowSpec>, String> {
        let mut window = match &function.over {
            Some(WindowType::NamedWindow(name)) => alias_of(name),
            Some(WindowType::WindowSpec(window)) => window.clone(),
            None => return Ok(None),
        };
        let mut is_overridden = false;
        // A definition can build only on an earlier one.
        for NamedWindowDefinition(name, base) in self.scopes.last().into_iter().flatten().rev() {
            if window.window_name.as_ref().map(normalized) != Some(normalized(name)) {
                continue;
            }
            let base = match base {
                NamedWindowExpr::NamedWindow(name) => alias_of(name),
                NamedWindowExpr::WindowSpec(base) => base.clone(),
            };
            is_overridden |= !window.partition_by.is_empty() && !base.partition_by.is_empty();
            is_overridden |= window.window_frame.is_some() && base.window_frame.is_some();
            window.window_name = base.window_name;
            window.partition_by.extend(base.partition_by);
            window.order_by.extend(base.order_by);
            window.window_frame = window.window_frame.or(base.window_frame);
        }
        match &window.window_name {
            None => Ok(None),
            Some(name) if !is_ours(name) => {
                Err(format!("there is no window {name}. Use path or subtree, or define it"))
            }
            Some(_) if is_overridden => {
                Err("a window cannot replace the PARTITION BY or ROWS that it inherits".into())
            }
            Some(_) => Ok(Some(window)),
        }
    }
}

fn frame_of(window: &WindowSpec) -> Result<Frame, String> {
    if !window.order_by.is_empty() {
        return Err("path and subtree take no ORDER BY, since the tree gives their order".into());
    }
    let is_path = window.window_name.as_ref().is_some_and(|name| normalized(name) == "path");
    let Some(frame) = &window.window_frame else {
        return Ok(if is_path { Frame::Path } else { Frame::Subtree });
    };
    if !is_path {
        return Err("subtree takes no frame".into());
    }
    let rows = match &frame.start_bound {
        WindowFrameBound::Preceding(Some(rows)) => whole_number(rows),
        WindowFrameBound::Preceding(None) => Some(u32::MAX),
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Following(_) => None,
    };
    match (frame.units, rows, &frame.end_bound) {
        (WindowFrameUnits::Rows, Some(rows), None | Some(WindowFrameBound::CurrentRow)) => {
            Ok(Frame::Preceding(rows))
        }
        _ => Err("the only frame that path takes is ROWS N PRECEDING, where N is a whole number".into()),
    }
}

fn function_of(call: &ast::Function, frame: Frame) -> Result<Function, String> {
    let name = call.name.to_string().to_lowercase();
    let FunctionArguments::List(list) = &call.args else { return Err(format!("{name} needs an argument")) };
    let function = match (name.as_str(), frame) {
        ("count", _) => Function::Count,
        ("sum", _) => Function::Sum,
        ("avg", _) => Function::Avg,
        ("min" | "bool_and", _) => Function::Min,
        ("max" | "bool_or", _) => Function::Max,
        (_, Frame::Subtree) => {
            return Err(format!(
                "subtree serves count, sum, avg, min, max, bool_and and bool_or, but not {name}"
            ));
        }
        ("first_value", _) => Function::First,
        ("last_value", _) => Function::Last,
        ("array_agg", _) => Function::Array,
        ("lag", _) if call.filter.is_some() => return Err("lag takes no FILTER. Try last_value".into()),
        ("lag", _) => {
            let rows = match list.args.get(1) {
                Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(rows))) => whole_number(rows),
                other => other.is_none().then_some(1),
            };
            Function::Lag(rows.ok_or("lag's second argument must be a whole number, 0 or more")?)
        }
        _ => {
            return Err(format!(
                "path serves count, sum, avg, min, max, bool_and, bool_or, first_value, last_value, array_agg and \
                 lag, but not {name}"
            ));
        }
    };
    if list.duplicate_treatment == Some(DuplicateTreatment::Distinct) {
        return Err("path and subtree take no DISTINCT".into());
    }
    if call.null_treatment == Some(NullTreatment::IgnoreNulls) || !list.clauses.is_empty() {
        return Err("path and subtree take no IGNORE NULLS or other clause in a call. Use FILTER".into());
    }
    if !matches!(function, Function::Lag(_)) && list.args.len() > 1 {
        return Err(format!("{name} takes one argument"));
    }
    Ok(function)
}

/// Without this, a column's name would show the mark, or the function behind `->`. Says whether it gave a name.
fn name_as_written(item: &mut SelectItem) -> bool {
    let SelectItem::UnnamedExpr(expr) = item else { return false };
    let search = visit_expressions(expr, |expr| match expr {
        Expr::Function(ast::Function { over: Some(_), .. })
        | Expr::BinaryOp { op: BinaryOperator::Arrow | BinaryOperator::LongArrow, .. } => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    if search.is_break() {
        *item =
            SelectItem::ExprWithAlias { alias: Ident::with_quote('"', expr.to_string()), expr: expr.clone() };
    }
    search.is_break()
}

/// No path has more rows than a `u32` counts, so a larger number means the same.
fn whole_number(expr: &Expr) -> Option<u32> {
    let Expr::Value(value) = expr else { return None };
    let Value::Number(digits, _) = &value.value else { return None };
    Some(u32::try_from(digits.parse::<u64>().ok()?).unwrap_or(u32::MAX))
}

fn alias_of(name: &Ident) -> WindowSpec {
    WindowSpec { window_name: Some(name.clone()), partition_by: vec![], order_by: vec![], window_frame: None }
}

fn is_ours(window: &Ident) -> bool {
    matches!(normalized(window).as_str(), "path" | "subtree")
}

/// DataFusion refuses a `QUALIFY` that names no window, even if the `SELECT` has one. So it gets
/// `AND (true OR window IS NULL)`, which the optimiser removes again.
fn name_a_window_in_qualify(select: &mut Select) {
    let has_window = |expr: &Expr| {
        let stop = |expr: &Expr| match expr {
            Expr::Function(ast::Function { over: Some(_), .. }) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        visit_expressions(expr, stop).is_break()
    };
    let window = select.projection.iter().find_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } if has_window(expr) => {
            Some(expr)
        }
        _ => None,
    });
    if let Some(window) = window
        && let Some(condition) = select.qualify.take_if(|condition| !has_window(condition))
    {
        let join = |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
        let always = join(
            Expr::value(Value::Boolean(true)),
            BinaryOperator::Or,
            Expr::IsNull(Box::new(window.clone())),
        );
        select.qualify = Some(join(condition, BinaryOperator::And, always));
    }
}

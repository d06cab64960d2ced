//! The attribute [`macro@boxed`], which keeps the build quick and the program small.

use proc_macro::TokenStream;
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{ItemFn, Lifetime, ReceiverKind, ReturnType, parse_macro_input, parse_quote};

/// Makes an `async fn` return a boxed future that is `Send`.
///
/// A plain one is compiled again, with all that it awaits, in every codegen unit and crate that calls it. Put
/// this on a crate's entry points, and on functions that do I/O and are called from other modules.
#[proc_macro_attribute]
pub fn boxed(_: TokenStream, item: TokenStream) -> TokenStream {
    let mut function = parse_macro_input!(item as ItemFn);
    let ItemFn { sig, block, .. } = &mut function;
    sig.asyncness = None;
    OneLifetime.visit_signature_mut(sig);
    sig.generics.params.insert(0, parse_quote!('future));
    let output = match &sig.output {
        ReturnType::Default => parse_quote!(()),
        ReturnType::Type(_, output) => output.clone(),
    };
    sig.output = parse_quote!(-> ::std::pin::Pin<Box<dyn Future<Output = #output> + Send + 'future>>);
    *block = parse_quote!({ Box::pin(async move #block) });
    function.into_token_stream().into()
}

/// Gives every borrow in a signature that has no named lifetime the future's, and makes generic types outlive it.
struct OneLifetime;

impl VisitMut for OneLifetime {
    fn visit_receiver_mut(&mut self, receiver: &mut syn::Receiver) {
        if let ReceiverKind::Reference(_, lifetime, _) = &mut receiver.kind {
            lifetime.get_or_insert(parse_quote!('future));
        }
        visit_mut::visit_receiver_mut(self, receiver);
    }

    fn visit_type_reference_mut(&mut self, reference: &mut syn::TypeReference) {
        reference.lifetime.get_or_insert(parse_quote!('future));
        visit_mut::visit_type_reference_mut(self, reference);
    }

    fn visit_lifetime_mut(&mut self, lifetime: &mut Lifetime) {
        if lifetime.ident == "_" {
            *lifetime = parse_quote!('future);
        }
    }

    fn visit_type_param_mut(&mut self, parameter: &mut syn::TypeParam) {
        parameter.bounds.push(parse_quote!('future));
    }

    fn visit_type_impl_trait_mut(&mut self, argument: &mut syn::TypeImplTrait) {
        argument.bounds.push(parse_quote!('future));
    }

    /// The borrows in `Fn(&T)` belong to each call.
    fn visit_parenthesized_generic_arguments_mut(&mut self, _: &mut syn::ParenthesizedGenericArguments) {}
}
